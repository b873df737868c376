package bench

import "testing"

func recordWrite(t *testing.T, o *oracle, isDelete bool, outcome writeOutcome) {
	writeNumber, isAccepted := o.beginWrite(0, isDelete)
	if !isAccepted {
		t.Fatal("beginWrite refused although no write is pending")
	}
	if err := o.finishWrite(0, writeNumber, outcome); err != nil {
		t.Fatal(err)
	}
}

func TestOracleChecksReads(t *testing.T) {
	const absent = -1
	put := func(outcome writeOutcome) writeRecord { return writeRecord{Outcome: outcome} }
	remove := func(outcome writeOutcome) writeRecord { return writeRecord{IsDelete: true, Outcome: outcome} }
	for _, test := range []struct {
		name           string
		before, during []writeRecord
		right, wrong   []int
	}{
		{name: "only loaded", right: []int{0}, wrong: []int{absent, 1}},
		{name: "acknowledged", before: []writeRecord{put(outcomeAcknowledged)}, right: []int{1}, wrong: []int{0, absent}},
		{name: "concurrent", during: []writeRecord{put(outcomeAcknowledged)}, right: []int{0, 1}, wrong: []int{absent}},
		{name: "pending", before: []writeRecord{put(outcomePending)}, right: []int{0, 1}, wrong: []int{2}},
		{name: "refused", before: []writeRecord{put(outcomeRefused), remove(outcomeRefused)}, right: []int{0}, wrong: []int{1, absent}},
		{name: "unknown may land late", before: []writeRecord{put(outcomeUnknown), put(outcomeAcknowledged)}, right: []int{1, 2}, wrong: []int{0}},
		{name: "deleted", before: []writeRecord{remove(outcomeAcknowledged)}, right: []int{absent}, wrong: []int{0, 1}},
		{name: "stored again", before: []writeRecord{remove(outcomeAcknowledged), put(outcomeAcknowledged)}, right: []int{2}, wrong: []int{absent}},
	} {
		checkAnswer := func(answer int) error {
			o := newOracle()
			for _, write := range test.before {
				recordWrite(t, o, write.IsDelete, write.Outcome)
			}
			floor, _ := o.getFloor(0)
			for _, write := range test.during {
				recordWrite(t, o, write.IsDelete, write.Outcome)
			}
			if answer == absent {
				return o.checkAbsence(0, floor)
			}
			return o.checkContents(0, floor, answer)
		}
		for _, answer := range test.right {
			if err := checkAnswer(answer); err != nil {
				t.Errorf("%s: answer %d was rejected: %v", test.name, answer, err)
			}
		}
		for _, answer := range test.wrong {
			if checkAnswer(answer) == nil {
				t.Errorf("%s: answer %d was accepted", test.name, answer)
			}
		}
	}
}

func TestOracleHoldsAReadWriteToItsEffect(t *testing.T) {
	o := newOracle()
	writeNumber, _ := o.beginWrite(0, false)
	if _, isAccepted := o.beginWrite(0, false); isAccepted {
		t.Error("a second write was accepted while the first is pending")
	}
	if err := o.checkContents(0, 0, writeNumber); err != nil {
		t.Fatal(err)
	}
	if floor, _ := o.getFloor(0); o.checkContents(0, floor, 0) == nil {
		t.Error("a read may return write 0 after an earlier read returned write 1")
	}
	if o.finishWrite(0, writeNumber, outcomeRefused) == nil {
		t.Error("a write may be refused after a read returned it")
	}
}
