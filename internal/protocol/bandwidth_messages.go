package protocol

// HandoffFailure is the cause of a failed handoff.
type HandoffFailure string

// The causes, in the order of a handoff's steps.
const (
	FailureNoReceiver   HandoffFailure = "no_receiver"   // No candidate accepted the offer.
	FailurePrepare      HandoffFailure = "prepare"       // The group did not open the transfer.
	FailureRefused      HandoffFailure = "refused"       // The receiver refused or ended the stream.
	FailureConnection   HandoffFailure = "connection"    // The data connection broke, or could not be opened.
	FailureStalled      HandoffFailure = "stalled"       // The sender ended a stream that made no progress.
	FailureSlowReceiver HandoffFailure = "slow_receiver" // The sender ended a stream that would have been late.
	FailureAborted      HandoffFailure = "aborted"       // The group had closed the transfer before its commit.
	FailureCommit       HandoffFailure = "commit"        // The receiver got no answer to its commit.
)

// HandoffFailures lists every HandoffFailure.
var HandoffFailures = [...]HandoffFailure{
	FailureNoReceiver, FailurePrepare, FailureRefused, FailureConnection, FailureStalled, FailureSlowReceiver, FailureAborted, FailureCommit,
}
