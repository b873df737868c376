package ledger

import (
	"testing"

	"custody/internal/protocol"
)

func newCommit(transfer protocol.TransferID, names ...string) *protocol.Commit {
	command := &protocol.Commit{Transfer: transfer}
	for _, name := range names {
		command.Objects = append(command.Objects, protocol.VerifiedObject{Object: getObjectID(name), Digest: protocol.Digest(getDigest(name))})
	}
	return command
}

func TestShortenedCommitSkipsAnObjectThatIsOverwrittenBeforeItApplies(t *testing.T) {
	f := newFixture(t)
	first := f.storeObjects(peerA, "a", "b")
	shortened := f.GetTransfers().ShortenCommit(newCommit(f.prepareHandoff(peerB, 1, first, "a", "b").Transfer, "a", "b"))
	if !shortened.IsVerified || len(shortened.Objects) > 0 {
		t.Fatalf("shortened commit is %+v, expected no objects", shortened)
	}
	f.storeObjects(peerC, "a")
	f.expectCodes(f.applyCommand(peerC, shortened), protocol.CodeDenied)
	f.expectCodes(f.applyCommand(peerB, shortened), protocol.CodeSuperseded, protocol.CodeOK)
}

func TestShortenCommitKeepsAMissingOrWrongDigest(t *testing.T) {
	f := newFixture(t)
	handoff := f.prepareHandoff(peerB, 1, f.storeObjects(peerA, "a", "b"), "a", "b").Transfer
	f.expectCodes(f.applyCommand(peerB, f.GetTransfers().ShortenCommit(newCommit(handoff, "a"))), protocol.CodeOK, protocol.CodeCorrupt)

	wrong := newCommit(f.prepareStore(f.newStore(peerB, "c", "d")), "c", "d")
	wrong.Objects[0].Digest[0]++
	f.expectCodes(f.applyCommand(peerB, f.GetTransfers().ShortenCommit(wrong)), protocol.CodeCorrupt, protocol.CodeOK)
}

func TestCallerCannotMarkACommitAsVerified(t *testing.T) {
	command := newCommit(1, "a")
	command.IsVerified = true
	if err := Validate(protocol.Caller{ID: peerB}, command, nil); err == nil || err.Code != protocol.CodeInvalid {
		t.Fatalf("Validate returned %v, expected %s", err, protocol.CodeInvalid)
	}
}
