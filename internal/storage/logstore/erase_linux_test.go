package logstore

import (
	"bytes"
	"io"
	"os"
	"testing"

	"custody/test/testassert"
)

func TestRewriteErasesTheReplacedFileUnlessItHasAnotherName(t *testing.T) {
	for name, test := range map[string]struct {
		records     [][]byte
		hasHardLink bool
	}{"checkpoint": {records: createRecords(10)}, "removal": {}, "hard link": {records: createRecords(10), hasHardLink: true}} {
		t.Run(name, func(t *testing.T) {
			directory, secret := t.TempDir(), []byte("member key")
			log := openLog(t, directory, nil)
			testassert.RequireNoError(t, log.Rewrite([][]byte{secret}))
			testassert.RequireNoError(t, log.Append(append(make([]byte, 2*growthSize), secret...)))
			replaced := testassert.RequireValue(os.Open(log.path))
			defer replaced.Close()
			if test.hasHardLink {
				testassert.RequireNoError(t, os.Link(log.path, log.path+".backup"))
			}
			testassert.RequireNoError(t, log.Rewrite(test.records))
			testassert.RequireNoError(t, log.Close())
			if hasSecret := bytes.Contains(testassert.RequireValue(io.ReadAll(replaced)), secret); hasSecret != test.hasHardLink {
				t.Errorf("the replaced file has the secret: %t, expected %t", hasSecret, test.hasHardLink)
			}
			openLog(t, directory, test.records)
		})
	}
}
