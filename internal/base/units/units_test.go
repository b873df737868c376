package units

import "testing"

func TestParseSize(t *testing.T) {
	for text, expected := range map[string]Size{"0.0 GB": 0, "4096": 4096, "10 GB": 10e9, " 10gb ": 10e9, "10GiB": 10 << 30, "1.5 MB": 1.5e6} {
		if actual, err := ParseSize(text); err != nil || actual != expected {
			t.Errorf("ParseSize(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "-1GB", "1,5 GB", "ten", "10 GB/s", "9 EiB", "0.5"} {
		if actual, err := ParseSize(text); err == nil {
			t.Errorf("ParseSize(%q) = %d, expected an error", text, actual)
		}
	}
}

func TestParseRate(t *testing.T) {
	for text, expected := range map[string]Rate{
		"0": 0, "20Mbit/s": 2.5e6, "20 mbit": 2.5e6, "20 Mbps": 2.5e6, "2.5MB/s": 2.5e6, "1MiB/s": 1 << 20, "1 bit/s": 1,
	} {
		if actual, err := ParseRate(text); err != nil || actual != expected {
			t.Errorf("ParseRate(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "20", "20M", "20 Mb/s", "-1MB/s", "1.2.3MB/s", "0.5 B/s"} {
		if actual, err := ParseRate(text); err == nil {
			t.Errorf("ParseRate(%q) = %d, expected an error", text, actual)
		}
	}
}

func TestMarshalTextDoesNotRound(t *testing.T) {
	for _, value := range []int64{0, 1, 2.5e6, 10e9, 10 << 30, 1234567} {
		var size Size
		if text, _ := Size(value).MarshalText(); size.UnmarshalText(text) != nil || size != Size(value) {
			t.Errorf("size %d became %q and then %d", value, text, size)
		}
		var rate Rate
		if text, _ := Rate(value).MarshalText(); rate.UnmarshalText(text) != nil || rate != Rate(value) {
			t.Errorf("rate %d became %q and then %d", value, text, rate)
		}
	}
}
