package directory

import (
	"testing"

	"custody/internal/protocol"
)

func TestOnlyPeersAndAdministratorsQueryKeptVersions(t *testing.T) {
	table := NewTable(Archive{GroupCount: 1})
	for _, query := range []protocol.Message{&protocol.ListRecords{ListsKept: true}, &protocol.ConfirmRead{KeptVersion: 1}} {
		for role, isAllowed := range map[protocol.Role]bool{
			protocol.RoleAdministrator: true, protocol.RoleReader: false, protocol.RoleWriter: false, protocol.RoleDepositor: false,
		} {
			if denial := table.Orders.AuthorizeGroupRequest(protocol.Caller{ID: 1, Role: role}, query); (denial == nil) != isAllowed {
				t.Errorf("the denial of %+v for role %s is %v", query, role, denial)
			}
		}
	}
	if denial := table.Orders.AuthorizeGroupRequest(protocol.Caller{ID: 1, Role: protocol.RolePeer}, &protocol.ConfirmRead{KeptVersion: 1}); denial != nil {
		t.Errorf("a holder cannot confirm the read of a kept version: %v", denial)
	}
}
