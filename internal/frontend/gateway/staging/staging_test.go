package staging

import (
	"bytes"
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"custody/test/testassert"
)

func newTestArea(t *testing.T, onExpiry func(*Upload)) *Area {
	area := NewArea(Config{
		Directory: t.TempDir(), MaxUploadCount: 2, MaxUploadSize: 200_000, MaxTotalSize: 300_000,
		IdleTimeout: time.Hour, OnExpiry: onExpiry,
	})
	t.Cleanup(area.Close)
	return area
}

func createUpload(t *testing.T, area *Area) *Upload {
	t.Helper()
	upload, err := area.CreateUpload(Target{Bucket: "bucket", Key: "key"})
	if err != nil {
		t.Fatal(err)
	}
	return upload
}

func writePart(upload *Upload, number int, content string) error {
	_, err := upload.WritePart(context.Background(), number, int64(len(content)), strings.NewReader(content))
	return err
}

func TestPartsAreEncryptedAndReadInOrder(t *testing.T) {
	upload := createUpload(t, newTestArea(t, nil))
	large := strings.Repeat("plaintext ", 15_000)
	testassert.RequireErrorIs(t, writePart(upload, 7, "replaced"), nil)
	testassert.RequireErrorIs(t, writePart(upload, 3, ""), nil)
	testassert.RequireErrorIs(t, writePart(upload, 2, large), nil)
	testassert.RequireErrorIs(t, writePart(upload, 7, "last"), nil)

	content, err := io.ReadAll(upload.OpenParts(upload.ListParts()))
	if err != nil || string(content) != large+"last" {
		t.Errorf("read %d bytes with error %v, expected parts 2, 3 and 7", len(content), err)
	}
	stored, err := io.ReadAll(io.NewSectionReader(upload.file, 0, upload.fileSize))
	if err != nil || len(stored) < len(large) || bytes.Contains(stored, []byte("plaintext")) {
		t.Errorf("the file has %d bytes with error %v, expected only ciphertext", len(stored), err)
	}
}

func TestInvalidBodyStagesNothing(t *testing.T) {
	upload := createUpload(t, newTestArea(t, nil))
	for name, body := range map[string]io.Reader{
		"short":        strings.NewReader("hell"),
		"long":         strings.NewReader("hello!"),
		"error at end": io.MultiReader(strings.NewReader("hello"), iotest.ErrReader(errors.New("checksum mismatch"))),
	} {
		if _, err := upload.WritePart(t.Context(), 1, 5, body); err == nil || len(upload.ListParts()) != 0 {
			t.Errorf("%s: error is %v with %d parts, expected an error and no part", name, err, len(upload.ListParts()))
		}
	}
}

func TestLimitsApplyUntilAnUploadIsRemoved(t *testing.T) {
	area := newTestArea(t, nil)
	first, second := createUpload(t, area), createUpload(t, area)
	_, err := area.CreateUpload(Target{})
	testassert.RequireErrorIs(t, err, ErrFull)

	content := strings.Repeat("x", 160_000)
	testassert.RequireErrorIs(t, writePart(first, 1, content), nil)
	testassert.RequireErrorIs(t, writePart(first, 2, content), ErrTooLarge)
	testassert.RequireErrorIs(t, writePart(second, 1, content), ErrFull)

	area.RemoveUpload(first.ID)
	testassert.RequireErrorIs(t, writePart(first, 1, ""), ErrUnknownUpload)
	testassert.RequireErrorIs(t, writePart(second, 1, content), nil)
	createUpload(t, area)
}

func TestOnlyIdleUploadsExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expired := make(chan *Upload, 2)
		area := newTestArea(t, func(upload *Upload) { expired <- upload })
		active, idle := createUpload(t, area), createUpload(t, area)
		time.Sleep(time.Minute) // Advances the simulated clock.
		_, err := area.GetUpload(active.ID)
		testassert.RequireErrorIs(t, err, nil)

		if first := <-expired; first != idle {
			t.Fatal("the active upload expired before the idle upload")
		}
		_, err = area.GetUpload(idle.ID)
		testassert.RequireErrorIs(t, err, ErrUnknownUpload)
		_, err = area.GetUpload(active.ID)
		testassert.RequireErrorIs(t, err, nil)
	})
}
