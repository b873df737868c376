package witness

import (
	"crypto/sha256"

	"custody/internal/protocol"
)

// A caller repeats a slow command through other witnesses. The Adopt commands of a recovery contain every label of the
// group, so on a slow uplink an entry for each repetition would delay all commits, and cause further repetitions.

// adoptionKey identifies an Adopt command and its repetitions.
type adoptionKey struct {
	caller protocol.Caller
	digest [sha256.Size]byte
}

// proposeAdoption proposes command, unless an identical one of caller is still unapplied. Adopt is idempotent, so both get one reply.
func (l *leadership) proposeAdoption(caller protocol.Caller, command *protocol.Adopt, reply replyFunc) {
	key := adoptionKey{caller, sha256.Sum256(protocol.Encode(command))}
	waitingCount := len(l.pendingAdoptions[key])
	if waitingCount == maxProposalCount {
		reply(protocol.NewError(protocol.CodeOverloaded, "%d requests wait for the same uncommitted command of group %d", waitingCount, l.group))
		return
	}
	l.pendingAdoptions[key] = append(l.pendingAdoptions[key], reply)
	if waitingCount > 0 {
		return
	}
	l.leader.ProposeCommand(caller, command, maxProposalCount, func(outcome protocol.Message) {
		waitingReplies := l.pendingAdoptions[key]
		delete(l.pendingAdoptions, key)
		for _, sendReply := range waitingReplies {
			sendReply(outcome)
		}
	})
}
