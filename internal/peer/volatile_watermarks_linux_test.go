package peer

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"custody/internal/core/multiraft"
	"custody/test/testassert"
)

func TestWatermarksOutlastTheProcessButNotAFailedWrite(t *testing.T) {
	t.Setenv("CUSTODY_RUNTIME_DIR", filepath.Join(t.TempDir(), "runtime"))
	logger, saved := slog.New(slog.DiscardHandler), multiraft.VolatileWatermark{Replica: 3, Sequence: 4, Term: 5}
	first := openWatermarkFile(1, logger)
	first.SaveWatermark(7, saved)
	first.closeFile()

	second := openWatermarkFile(1, logger)
	if actual, other := second.LoadWatermark(7), second.LoadWatermark(6); actual != saved || other.Replica != 0 {
		t.Fatalf("groups 7 and 6 have %+v and %+v, expected %+v and none", actual, other, saved)
	}
	second.closeFile()
	second.file = testassert.RequireValue(os.Open(second.path)) // Writes fail.
	second.SaveWatermark(7, multiraft.VolatileWatermark{Replica: 3, Sequence: 5, Term: 5})
	if actual := openWatermarkFile(1, logger).LoadWatermark(7); actual.Replica != 0 {
		t.Errorf("the outdated watermark %+v has outlasted a failed write", actual)
	}
}

func BenchmarkSaveWatermark(b *testing.B) {
	store := openWatermarkFile(1, slog.New(slog.DiscardHandler))
	defer store.removeFile()
	for b.Loop() {
		store.SaveWatermark(7, multiraft.VolatileWatermark{Replica: 3})
	}
}
