package client

import (
	"testing"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestListingOmitsARecordWithTheNameOfAnotherObject(t *testing.T) {
	keys := testassert.RequireValue(sealing.NewKeys(make([]byte, sealing.KeySize)))
	keychain := testassert.RequireValue(sealing.NewKeychain(make([]byte, sealing.KeySize), &sealing.Collections{}))
	s := (&Client{keys: keychain, groupCount: 1}).newScan(ListOptions{}, false)
	for owner, expected := range map[string]bool{"records/a": true, "records/unused": false} {
		id := keys.GetObjectID(owner)
		_, isListed, err := s.openListedRecord(&protocol.Record{
			Label: protocol.Label{Object: id}, Name: keys.SealName("records/a"), Attributes: testassert.RequireValue(keys.SealAttributes(id, &Attributes{})),
		})
		if isListed != expected || err != nil {
			t.Errorf("the record with the ID of %s is listed: %t, with the error %v; expected %t", owner, isListed, err, expected)
		}
	}
}
