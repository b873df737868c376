package ledger

import "custody/internal/protocol"

// GetFormat returns the version of the group. Every replica that has applied this state supports it.
func (l *Ledger) GetFormat() protocol.FormatVersion { return l.format }

// RaiseFormat never lowers the version. Outside Apply, it is only for a ledger from which a generation will start.
func (l *Ledger) RaiseFormat(version protocol.FormatVersion) { l.format = max(l.format, version) }

// checkMergeFormat postpones the merge of a source replica with a higher version, whose pages may have fields that some witness would ignore.
func (l *Ledger) checkMergeFormat(page *protocol.MergeSurvivor) *protocol.Error {
	if page.Format > l.format {
		return protocol.NewError(protocol.CodeIneligible, "the ledger of peer %s has format version %d, and group %d has only %d: run 'custody upgrade finalize'",
			page.Witness.Peer, page.Format, l.route.Group, l.format)
	}
	return nil
}
