package client

import (
	"bytes"
	"testing"

	"custody/internal/access/sealing"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestMalformedNameOfACollectionFailsNoListing(t *testing.T) {
	key, collections := bytes.Repeat([]byte{1}, sealing.KeySize), &sealing.Collections{}
	generations := []sealing.GenerationKey{{Generation: 1, AttributesKey: key, PrivateKey: key}}
	testassert.RequireNoError(t, collections.Update([]*sealing.Keyring{
		{ID: 1, Name: "letters", NamingKey: key, Generations: generations}, {ID: 2, Name: "photos", NamingKey: make([]byte, sealing.KeySize), Generations: generations},
	}, nil))
	warningCount := 0
	c := &Client{keys: testassert.RequireValue(sealing.NewKeychain(key, collections)), options: Options{ReportWarning: func(string) { warningCount++ }}}
	for _, prefix := range []string{"letters/", "photos/", "bucket/"} {
		s := c.newScan(ListOptions{Prefix: prefix}, true)
		record := &protocol.Record{Label: protocol.Label{Object: c.GetObjectID("letters/a")}, Name: s.query.Prefix.AppendSegment(key)}
		if _, isListed, err := s.openListedRecord(record); isListed || err != nil {
			t.Errorf("below %s the record is listed: %t, with error %v, expected its omission", prefix, isListed, err)
		}
		added := s.addDirectories([]protocol.SealedName{record.Name}, func(int) int { return 1 }, func(_ ObjectID, err error) {
			t.Errorf("below %s the directory fails the listing: %v", prefix, err)
		})
		if len(added) > 0 {
			t.Errorf("below %s the directories are %+v, expected none", prefix, added)
		}
	}
	if warningCount != 6 {
		t.Errorf("the listings have %d warnings, expected 6", warningCount)
	}
}

func TestMalformedAttributesAreTheDamageOfOneDocument(t *testing.T) {
	c := &Client{keys: testassert.RequireValue(sealing.NewKeychain(make([]byte, sealing.KeySize), &sealing.Collections{})), groupCount: 1}
	keys, id := c.keys.GetArchiveKeys(), c.GetObjectID("bucket/a")
	attributes := testassert.RequireValue(keys.SealAttributes(id, &Attributes{Size: 1}))
	attributes[len(attributes)-1]++
	sealed := &protocol.Record{Label: protocol.Label{Object: id}, Name: keys.SealName("bucket/a"), Attributes: attributes, IsDecodable: true}
	record, isListed, err := c.newScan(ListOptions{Prefix: "bucket/"}, false).openListedRecord(sealed)
	if !isListed || err != nil {
		t.Fatalf("the record is listed: %t, with error %v, expected a damaged document", isListed, err)
	}
	// The client has no session, so this also shows that no intact copy or stripe can clear the damage.
	c.NewCopyChecker(t.Context()).CheckRecords([]*Record{&record})
	if record.Name != "bucket/a" || record.Damage != CodeCorrupt {
		t.Errorf("%q has the damage %s, expected bucket/a and %s", record.Name, record.Damage, CodeCorrupt)
	}
	testassert.RequireErrorText(t, record.CheckDamage(), "attributes")
}
