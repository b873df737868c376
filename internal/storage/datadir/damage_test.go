package datadir

import (
	"os"
	"reflect"
	"testing"

	"custody/internal/core/holder"
	"custody/internal/protocol"
	"custody/test/testassert"
)

func TestDamageRecordFormat(t *testing.T) {
	const version1 = `{"Version":1,"FaultCount":2,` +
		`"ClearedCopies":[{"Object":"07000000000000000000000000000000","Transfer":3,"Version":4}],"ClearedLabelCount":5}`
	expected := holder.DamageRecord{
		FaultCount: 2, ClearedCopies: []protocol.CopyRef{{Object: protocol.ObjectID{7}, Transfer: 3, Version: 4}}, ClearedLabelCount: 5,
	}
	locked := &Locked{Directory: &Directory{Path: t.TempDir()}}
	path := locked.getFilePath(damageFileName)
	testassert.RequireNoError(t, locked.WriteDamageRecord(expected))
	if actual := string(testassert.RequireValue(os.ReadFile(path))); actual != version1 {
		t.Errorf("the file is %s, expected %s", actual, version1)
	}
	if actual, err := locked.ReadDamageRecord(); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the record is %+v with error %v, expected %+v", actual, err, expected)
	}
	testassert.RequireNoError(t, os.Truncate(path, 20))
	if actual, err := locked.ReadDamageRecord(); err == nil || !actual.IsDiskDamaging(0) {
		t.Errorf("a truncated file gave %+v and error %v, expected a fault and an error", actual, err)
	}
}
