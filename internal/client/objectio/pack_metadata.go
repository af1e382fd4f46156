package objectio

// FitsInPack reports whether a member of a pack may have the metadata, the tags and the ETag of options.
func FitsInPack(options PutOptions) bool {
	systemMetadata := replaceMirrorStamp(options.SystemMetadata, options.mirrorStamp)
	attributes, tags, err := encodeMetadata(options.UserMetadata, systemMetadata, options.Tags)
	return (err == nil) && (len(attributes)+len(tags)+len(options.ETag) <= maxMemberMetadataBytes)
}
