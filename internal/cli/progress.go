package cli

import (
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"custody/internal/base/units"
)

const (
	progressInterval = 100 * time.Millisecond
	progressWidth    = 30
)

type progressState struct {
	current, total int64
	label          string
}

// progressBar draws on stderr if that is a terminal. Text written to it appears above the bar.
type progressBar struct {
	io.Writer
	removeBar func()
}

func (b *progressBar) printWarning(message string) {
	fmt.Fprintf(b, "warning: %s\n", escapeText(message))
}

// startProgressBar polls getState on another goroutine until the caller calls removeBar.
func (a *application) startProgressBar(getState func() progressState) *progressBar {
	if !isTerminal(a.stderr) {
		return &progressBar{Writer: a.stderr, removeBar: func() {}}
	}
	container := mpb.New(mpb.WithOutput(a.stderr), mpb.WithWidth(progressWidth), mpb.WithRefreshRate(progressInterval))
	bar := container.AddBar(0, mpb.AppendDecorators(
		decor.Any(func(decor.Statistics) string { return getState().label + ", " }), decor.Elapsed(decor.ET_STYLE_GO)))
	go func() {
		for ; !bar.AbortedOrCompleted(); time.Sleep(progressInterval) {
			state := getState()
			bar.SetTotal(state.total, false)
			bar.SetCurrent(state.current)
		}
	}()
	return &progressBar{Writer: container, removeBar: func() {
		bar.Abort(true)
		container.Wait()
	}}
}

// byteProgress is the progress of one document.
type byteProgress struct {
	byteCount, size atomic.Int64
}

func (p *byteProgress) getState() progressState {
	size := p.size.Load()
	if size == 0 { // That of a pipe is unknown until its end.
		return progressState{label: units.Size(p.byteCount.Load()).String()}
	}
	byteCount := min(p.byteCount.Load(), size)
	return progressState{byteCount, size, fmt.Sprintf("%s of %s", units.Size(byteCount), units.Size(size))}
}
