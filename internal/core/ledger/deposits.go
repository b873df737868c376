package ledger

import (
	"slices"

	"custody/internal/protocol"
)

// restrictItems returns the items of a store with the preconditions that role imposes. No item of a depositor can
// replace a record. The pending transfer retains the result, so the commit checks it again.
func restrictItems(role protocol.Role, items []protocol.StoreItem) []protocol.StoreItem {
	if role != protocol.RoleDepositor {
		return items
	}
	absence, restricted := protocol.Precondition{Condition: protocol.ConditionVersion}, slices.Clone(items)
	for index := range restricted {
		if precondition := &restricted[index].Precondition; *precondition != absence {
			precondition.Condition = protocol.ConditionDeposit
		}
	}
	return restricted
}
