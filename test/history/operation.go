// Package history checks the recorded calls and replies of one key or run against the
// store's promises. It knows nothing about the implementation.
package history

import (
	"fmt"

	"github.com/curlew-genomics/cpstore/client"
)

// Kind is the type of a call.
type Kind string

// The calls. A listing is recorded as one List for each key that it could have shown.
const (
	Put     Kind = "put"
	Delete  Kind = "delete"
	Resolve Kind = "resolve"
	Get     Kind = "get"
	Stat    Kind = "stat"
	List    Kind = "list"
	Wait    Kind = "wait"
	// Event is a version that a watch has reported.
	Event Kind = "event"
)

// Result is what a reply claims.
type Result string

// The results.
const (
	// Unknown claims nothing. A write with this result may take effect at any later time.
	Unknown Result = "unknown"
	// Refused claims that this call has had no effect and never will.
	Refused Result = "refused"
	// These three are the final outcomes of a write ID.
	Committed          Result = "committed"
	PreconditionFailed Result = "precondition_failed"
	Aborted            Result = "aborted"
	// These two are the answers to a read.
	Found  Result = "found"
	Absent Result = "absent"
	// Reported is the result of every Event.
	Reported Result = "reported"
)

// IsDefinite reports whether the result is an outcome or the answer to a read.
func (r Result) IsDefinite() bool { return r != Unknown && r != Refused }

// Operation is one call and its reply.
type Operation struct {
	Kind   Kind   `json:"kind"`
	Result Result `json:"result"`
	Client string `json:"client"`
	// Call and Return are readings of one counter that all clients share.
	Call   int64 `json:"call"`
	Return int64 `json:"return"`
	// CallUnixMs and ReturnUnixMs only serve to compare a history with logs.
	CallUnixMs   int64 `json:"call_unix_ms"`
	ReturnUnixMs int64 `json:"return_unix_ms"`

	// WriteID and Size are those of the write, or of the object that a read found.
	// A read that reports no version is matched by size, so each put of a key needs its own.
	WriteID client.WriteID `json:"write_id,omitzero"`
	Size    int64          `json:"size,omitempty"`
	// ContentID is set in a put that repeats the bytes of an earlier one. It is the first such put's write ID.
	ContentID client.WriteID `json:"content_id,omitzero"`

	// IsImmutable marks a put whose version only the same bytes may replace.
	IsImmutable bool `json:"is_immutable,omitempty"`
	// IsWriteOnce marks a put that must fail if the key has ever held other bytes.
	IsWriteOnce  bool   `json:"is_write_once,omitempty"`
	IfAbsent     bool   `json:"if_absent,omitempty"`
	IfVersion    uint64 `json:"if_version,omitempty"`
	AfterVersion uint64 `json:"after_version,omitempty"`

	Version uint64 `json:"version,omitempty"`
	// PreviousVersion is the version that the write met, 0 for an absent key. Not every reply has one.
	PreviousVersion    uint64 `json:"previous_version,omitempty"`
	HasPreviousVersion bool   `json:"has_previous_version,omitempty"`
	Error              string `json:"error,omitempty"`
}

// Promise names a property that the store must have.
type Promise string

// The promises. docs/internals/fault-harness.md says how each is checked.
const (
	Durability      Promise = "durability"
	Integrity       Promise = "integrity"
	Linearizability Promise = "linearizability"
	Monotonicity    Promise = "monotonicity"
	OneWinner       Promise = "one-winner"
	ExactlyOnce     Promise = "exactly-once"
	Refusal         Promise = "refusal"
	Reclamation     Promise = "reclamation"
	Retention       Promise = "retention"
	Listing         Promise = "listing"
	Watch           Promise = "watch"
	Immutability    Promise = "immutability"
	Healing         Promise = "healing"
	Progress        Promise = "progress"
	// Runs covers the promises of publish, download, verify and the removal of a prefix.
	Runs Promise = "runs"
	// ReadAudit means that each read of an audited bucket has a record, unless a crash followed within its sync.
	ReadAudit Promise = "read-audit"
	// ClockTolerance means that the wrong clock of one server makes no valid write fail.
	ClockTolerance Promise = "clock-tolerance"
	// Contract covers undocumented errors and crashes.
	Contract Promise = "contract"
	// Undecided means that a check could not be completed, which is never a pass.
	Undecided Promise = "undecided"
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	Message string  `json:"message"`
}

// NewViolation formats a Violation.
func NewViolation(promise Promise, format string, arguments ...any) *Violation {
	return &Violation{promise, fmt.Sprintf(format, arguments...)}
}

func (v *Violation) Error() string { return fmt.Sprintf("VIOLATION of %s: %s", v.Promise, v.Message) }
