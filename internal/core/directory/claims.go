package directory

import (
	"cmp"
	"slices"

	"custody/internal/protocol"
)

// GetClaim returns the last claim that was granted for a group, or zero.
func (t *Table) GetClaim(group protocol.GroupID) protocol.GenerationClaim {
	if index, found := t.searchClaims(group); found {
		return t.claims[index]
	}
	return protocol.GenerationClaim{}
}

// GrantClaim records a claim, unless its number or a higher one is granted to another, or its caller has missed a generation.
// The caller must make the result of Encode durable before it confirms the grant.
func (t *Table) GrantClaim(claim protocol.GenerationClaim) *protocol.Error {
	if int64(claim.Group) >= int64(len(t.routes)) || claim.Generation <= claim.Replaced || claim.Generation > protocol.MaxGeneration {
		return protocol.NewError(protocol.CodeInvalid, "claim is for generation %d of group %d, expected a generation from %d to %d and a group below %d",
			claim.Generation, claim.Group, uint64(claim.Replaced)+1, protocol.MaxGeneration, len(t.routes))
	}
	if err := t.CheckGeneration(claim.Group, claim.Replaced); err != nil {
		return err
	}
	if granted := t.GetClaim(claim.Group); claim.Generation <= granted.Generation && claim != granted {
		return protocol.NewError(protocol.CodeSuperseded, "another recovery has claimed generation %d of group %d", granted.Generation, claim.Group)
	}
	if index, found := t.searchClaims(claim.Group); found {
		t.claims[index] = claim
	} else {
		t.claims = slices.Insert(t.claims, index, claim)
	}
	return nil
}

// CheckGeneration returns an error with CodeSuperseded if the route of a group is from a generation after expected.
func (t *Table) CheckGeneration(group protocol.GroupID, expected protocol.Generation) *protocol.Error {
	if known := t.GetRoute(group).Position.GetGeneration(); known > expected {
		return protocol.NewError(protocol.CodeSuperseded, "another recovery has started generation %d of group %d, expected at most %d", known, group, expected)
	}
	return nil
}

func (t *Table) searchClaims(group protocol.GroupID) (index int, found bool) {
	return slices.BinarySearchFunc(t.claims, group, func(claim protocol.GenerationClaim, group protocol.GroupID) int {
		return cmp.Compare(claim.Group, group)
	})
}
