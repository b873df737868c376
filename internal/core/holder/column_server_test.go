package holder

import (
	"testing"

	"custody/internal/protocol"
)

func TestValidationOfColumnRequests(t *testing.T) {
	inGroup, inOtherGroup := []protocol.ColumnRef{{}}, []protocol.ColumnRef{{}, {Object: protocol.ObjectID{0xff}}}
	for _, test := range []struct {
		role     protocol.Role
		request  protocol.ColumnRequest
		expected protocol.Code
	}{
		{protocol.RolePeer, protocol.ColumnRequest{Transfer: 1, Columns: inGroup}, protocol.CodeOK},
		{protocol.RoleReader, protocol.ColumnRequest{Columns: inGroup}, protocol.CodeOK},
		{protocol.RolePeer, protocol.ColumnRequest{Columns: inGroup}, protocol.CodeDenied},
		{protocol.RoleAdministrator, protocol.ColumnRequest{Transfer: 1, Columns: inGroup}, protocol.CodeDenied},
		{protocol.RoleReader, protocol.ColumnRequest{}, protocol.CodeInvalid},
		{protocol.RoleReader, protocol.ColumnRequest{Columns: make([]protocol.ColumnRef, protocol.MaxBatchCount+1)}, protocol.CodeInvalid},
		{protocol.RoleReader, protocol.ColumnRequest{Columns: inOtherGroup}, protocol.CodeInvalid},
		{protocol.RoleReader, protocol.ColumnRequest{Group: 2, Columns: inGroup}, protocol.CodeInvalid},
	} {
		actual := protocol.CodeOK
		if err := validateColumns(protocol.Caller{Role: test.role}, &test.request, 2); err != nil {
			actual = err.Code
		}
		if actual != test.expected {
			t.Errorf("role %s, transfer %d, %d columns: code is %s, expected %s", test.role, test.request.Transfer, len(test.request.Columns), actual, test.expected)
		}
	}
}

func TestDerivationsHaveTheirOwnShareOfABusyLink(t *testing.T) {
	const readRate = 8 * minReadRate
	var limiter readLimiter
	for index := 0; limiter.checkRate(protocol.ObjectID{}, readRate) == nil; index++ {
		if _, err := limiter.admitBody(protocol.ObjectID{1, byte(index)}, 1<<20, readRate); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := limiter.admitColumns(&protocol.ColumnRequest{Columns: make([]protocol.ColumnRef, 1)}, readRate); protocol.GetCode(err) != protocol.CodeOverloaded {
		t.Errorf("a client's column has error %v, expected code overloaded like a read", err)
	}
	for rate, expected := range map[int64]int{1: 1, readRate: 4, 0: readSlotLimits[slotDerivation].count} {
		limiter.slotCounts[slotDerivation] = 0
		for err := error(nil); err == nil; {
			_, err = limiter.admitColumns(&protocol.ColumnRequest{Transfer: 1}, rate)
		}
		if actual := limiter.slotCounts[slotDerivation]; actual != expected {
			t.Errorf("%d derivations are admitted at %d bytes per second, expected %d", actual, rate, expected)
		}
	}
}
