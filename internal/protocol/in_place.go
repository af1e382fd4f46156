package protocol

// InPlaceSourceID is OpenIntent.source_id of every publisher in place. They upload no file, so they may share a claim.
// From Revision5, it takes over no idle claim of a directory, whose source IDs are odd.
const InPlaceSourceID = 2
