package witness

import (
	"time"

	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

// verificationLifetime is how long a holder's read permits wipes. The holder of a spare asks several times meanwhile.
const verificationLifetime = 15 * time.Second

// retainUnverifiedSpares postpones the wipe of a copy whose version is listed on a faulty disk, until that disk has returned its own copy.
func (c *copyChecker) retainUnverifiedSpares(check waitingCheck, statuses []protocol.CopyStatus) {
	state, unverified := c.leader.GetLedger(), copiesByHolder{}
	for index, ref := range state.GetRecovery().ResolveCopyAliases(check.holder, check.request.Copies, check.request.Digests) {
		if statuses[index] != protocol.CopyStatusObsolete {
			continue
		}
		listed, holder := state.FindListedCopy(ref.Object, ref.Version)
		isVerified, isRequested := c.verifications[listed]
		if holder == 0 || isVerified || !c.table.GetFault(holder).IsDiskFault() {
			continue
		}
		if statuses[index] = protocol.CopyStatusUnknown; !isRequested {
			c.verifications[listed], unverified[holder] = false, append(unverified[holder], listed)
		}
	}
	unverified.forEachChunk(c.requestVerification)
}

func (c *copyChecker) requestVerification(holder protocol.PeerID, copies []protocol.CopyRef) {
	request := &protocol.CopyNotification{Group: c.group, Copies: copies, RequestsVerification: true}
	reactor.Call(c.reactor, holder, request, c.reactor.ScalePeerTimeout(holder, notificationRetryDelay), func(_ *protocol.Done, err error) {
		var lifetime time.Duration
		if err == nil {
			lifetime = verificationLifetime
			for _, ref := range copies {
				c.verifications[ref] = true
			}
		}
		c.reactor.RunAfter(lifetime, func() {
			for _, ref := range copies {
				delete(c.verifications, ref)
			}
		})
	})
}
