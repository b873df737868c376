package sealing

import (
	"testing"
	"time"

	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestModifiedAtStaysWithinTheYearsOfRFC3339(t *testing.T) {
	keys := testassert.RequireValue(NewKeys(make([]byte, KeySize)))
	for _, year := range []int{-1, 10000} {
		attributes := &Attributes{ModifiedAt: time.Date(year, time.June, 1, 0, 0, 0, 0, time.UTC)}
		_, err := keys.SealAttributes(protocol.ObjectID{}, attributes)
		testassert.RequireCode(t, err, protocol.CodeInvalid)
		// An earlier release may have stored the time.
		_, err = testassert.RequireValue(decodeAttributes(encodeAttributes(attributes))).ModifiedAt.MarshalJSON()
		testassert.RequireNoError(t, err)
	}
}
