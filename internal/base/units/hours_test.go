package units

import (
	"slices"
	"testing"
	"time"
	_ "time/tzdata" // The test must not depend on the machine's database.
)

func TestDailyHoursAcceptWhatUsersType(t *testing.T) {
	expected := []clockRange{{22 * time.Hour, 31 * time.Hour}}
	for _, text := range []string{"22:00-07:00", " 22:00 - 7:00 ", "22:00–07:00", "22.00-7.00", "10pm-7am", "10:00 PM to 7 AM", "22:00:00-07:00:00", "22:00\u00a0-\u00a007:00"} {
		var hours DailyHours
		err := hours.Set(text)
		if actual, _ := hours.parseRanges(); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%q gave %v (error: %v), expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{" ", "9-5", "9-5pm", "22:00", "22:00-", "22:00-22:00", "24:00-00:00", "25:00-07:00", "22:60-07:00", "22:00-07:00,", "1:00-2:00-3:00", "always"} {
		if err := new(DailyHours).Set(text); err == nil {
			t.Errorf("%q was accepted, expected an error", text)
		}
	}
}

func TestDailyHoursFindThePeriod(t *testing.T) {
	const layout = "01-02 15:04"
	location, err := time.LoadLocation("Europe/Berlin")
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct {
		hours      DailyHours
		now        string
		start, end string
	}{
		{"22:00-07:00", "01-10 23:00", "01-10 22:00", "01-11 07:00"},
		{"22:00-07:00", "01-10 06:59", "01-09 22:00", "01-10 07:00"},
		{"22:00-07:00", "01-10 07:00", "01-10 22:00", "01-11 07:00"},
		{"09:00-17:00", "01-31 18:00", "02-01 09:00", "02-01 17:00"},
		{"22:00-07:00, 12:00-13:00", "01-10 08:00", "01-10 12:00", "01-10 13:00"},
		{"20:00-24:00, 00:00-06:00, 01:00-02:00", "01-10 21:00", "01-10 20:00", "01-11 06:00"},
		{"00:00-24:00", "01-10 23:59", "01-09 00:00", "01-13 00:00"},
		{"22:00-07:00", "03-31 01:00", "03-30 22:00", "03-31 07:00"}, // Summer time begins.
	} {
		now, _ := time.ParseInLocation("2006-"+layout, "2030-"+testCase.now, location)
		if start, end := testCase.hours.FindPeriod(now); start.Format(layout) != testCase.start || end.Format(layout) != testCase.end {
			t.Errorf("%q at %s has the period from %s to %s, expected %s to %s", testCase.hours, testCase.now, start, end, testCase.start, testCase.end)
		}
	}
}

func TestDailyHoursInTheSkippedHourBeginOrEndAtTheChange(t *testing.T) {
	const layout = "01-02 15:04"
	for _, testCase := range []struct {
		zone            string
		hours           DailyHours
		now, start, end string
	}{
		{"America/New_York", "02:00-06:00", "03-10 01:30", "03-10 03:00", "03-10 06:00"},
		{"America/New_York", "22:00-02:30", "03-10 01:45", "03-09 22:00", "03-10 03:00"},
		{"America/New_York", "02:10-02:50", "03-10 01:30", "03-11 02:10", "03-11 02:50"},
		{"Europe/Berlin", "02:30-06:00", "03-31 01:30", "03-31 03:00", "03-31 06:00"},
	} {
		location, err := time.LoadLocation(testCase.zone)
		if err != nil {
			t.Fatal(err)
		}
		now, _ := time.ParseInLocation("2006-"+layout, "2030-"+testCase.now, location)
		if start, end := testCase.hours.FindPeriod(now); start.Format(layout) != testCase.start || end.Format(layout) != testCase.end {
			t.Errorf("%q at %s has the period from %s to %s, expected %s to %s", testCase.hours, now, start, end, testCase.start, testCase.end)
		}
	}
}
