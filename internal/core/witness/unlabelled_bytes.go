package witness

import "custody/internal/protocol"

// checkUnlabelledBytes tells holder whether the group may need a copy whose label it has not read.
// The answer can permit an erasure, so it needs a majority's confirmation like the order of a wipe.
func (l *leadership) checkUnlabelledBytes(holder protocol.PeerID, request *protocol.CheckUnlabelledBytes, reply replyFunc) {
	l.leader.ConfirmRead(func(err *protocol.Error) {
		state, isRevoked := l.leader.GetLedger(), l.table.Orders.IsRevoked(holder)
		switch {
		case err != nil:
			reply(err)
		case state.GetRecovery().MayHoldUnservedCopy(holder), !isRevoked && state.GetRecovery().IsRunning(), request.ChecksSpares && state.GetRecords().MayNeedSpare(l.table.Orders.IsRevoked),
			isRevoked && (state.GetRecovery().IsAwaitingWitness() || state.MayRecordCopy(holder)): // A revoked peer gets no notification.
			reply(&protocol.UnlabelledBytesStatus{MayHoldUnservedCopy: true})
		case isRevoked:
			// A recovery asks no revoked peer, so a rebuilt group may lack the record of its copy.
			isRebuilt := l.leader.GetGroupConfig().Position.GetGeneration() > 0
			reply(&protocol.UnlabelledBytesStatus{OmitsCaller: true, ListsNoCopy: !isRebuilt && !state.GetRecords().MayNeedSpare(l.table.Orders.IsRevoked)})
		case request.RequestsNotification && state.MayRecordCopy(holder):
			l.notifier.markRestarted(holder)
			reply(&protocol.UnlabelledBytesStatus{IsNotificationDue: true})
		default:
			reply(&protocol.UnlabelledBytesStatus{RecordCount: state.GetRecords().CountRecordsOf(holder)})
		}
	})
}
