package textfile

import "testing"

func TestDecodeTextRemovesEachByteOrderMark(t *testing.T) {
	for _, data := range []string{"é\n", "\ufeffé\n", "\xff\xfe\xe9\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if text, err := DecodeText([]byte(data)); string(text) != "é\n" || err != nil {
			t.Errorf("%q decodes to %q with error %v, expected %q", data, text, err, "é\n")
		}
	}
}
