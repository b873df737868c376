package bench

import (
	"bufio"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// The geometry of a plot, in pixels.
const (
	panelWidth   = 800
	panelHeight  = 80
	panelSpacing = 116
	plotMargin   = 50
)

// series defines one panel of a plot.
type series struct {
	title    string
	getValue func(*Summary) float64
}

var plottedSeries = []series{
	{"Handoffs per second", func(s *Summary) float64 { return s.RawHandoffRate }},
	{"Longest hold duration on a running peer (s)", func(s *Summary) float64 { return s.LongestRunningHoldDuration }},
	{"Overdue objects", func(s *Summary) float64 { return float64(s.MaxOverdueCount) }},
	{"Pending transfers", func(s *Summary) float64 { return float64(s.MaxPendingTransferCount) }},
	{"Groups without a majority", func(s *Summary) float64 { return float64(s.MaxGroupsWithoutMajority) }},
	{"Evacuating peers not yet empty", func(s *Summary) float64 { return float64(s.MaxEvacuatingPeerCount) }},
	{"Reads answered (%)", func(s *Summary) float64 { return s.Reads.AnsweredPercent }},
	{"Read latency, p99 (ms)", func(s *Summary) float64 { return s.Reads.P99 }},
	{"CPU per peer (% of a core)", func(s *Summary) float64 { return s.PeerCorePercent }},
	{"Resident memory per peer (MB)", func(s *Summary) float64 { return s.PeerResidentMegabytes }},
	{"Connections per peer", func(s *Summary) float64 { return s.PeerConnectionCount }},
}

// plotView is the layout of a plot.
type plotView struct {
	Width, Height int
	Panels        []panelView
	Ticks, Ranges []markView
}

type panelView struct {
	Top                    int
	Title, Maximum, Points string
}

type markView struct {
	Left, Width int
	Label       string
}

// WritePlot draws the time series of a result as SVG, with one panel for each figure.
func WritePlot(output io.Writer, result *Result) error {
	if len(result.Intervals) == 0 {
		return errors.New("nothing to plot: the results have no run phase")
	}
	origin := result.Intervals[0].Start
	length := result.Intervals[len(result.Intervals)-1].getEnd().Sub(origin)
	getLeft := func(instant time.Time) int {
		return int(panelWidth * min(max(computeRatio(instant.Sub(origin), length), 0), 1))
	}
	view := plotView{
		Width: panelWidth + 2*plotMargin, Height: len(plottedSeries)*panelSpacing + plotMargin,
	}
	tickStep := time.Duration(roundUpToStep(length.Seconds()/10) * float64(time.Second))
	for offset := time.Duration(0); offset <= length && tickStep > 0; offset += tickStep {
		view.Ticks = append(view.Ticks, markView{Left: getLeft(origin.Add(offset)), Label: fmt.Sprintf("%g s", offset.Seconds())})
	}
	for _, timeRange := range result.Ranges {
		left := getLeft(timeRange.Start)
		view.Ranges = append(view.Ranges, markView{Left: left, Width: getLeft(timeRange.End) - left, Label: timeRange.Name})
	}
	summaries := make([]Summary, len(result.Intervals))
	for index := range summaries {
		summaries[index] = summarizeIntervals("", result.Intervals[index:index+1], result)
	}
	for index, plotted := range plottedSeries {
		view.Panels = append(view.Panels, newPanelView(plotMargin+index*panelSpacing, plotted, summaries, getLeft))
	}
	return view.writeSVG(output)
}

// writeSVG uses no template: those packages call methods by name, which makes the linker keep every exported method.
func (v *plotView) writeSVG(output io.Writer) error {
	buffered := bufio.NewWriter(output)
	writeLine := func(format string, values ...any) { fmt.Fprintf(buffered, format+"\n", values...) }
	writeLine(`<svg xmlns="http://www.w3.org/2000/svg" width="%d" height="%d" font-family="sans-serif" font-size="11" fill="#333">`, v.Width, v.Height)
	writeLine(`<rect width="100%%" height="100%%" fill="white"/>`)
	writeLine(`<g transform="translate(60 0)">`)
	for _, mark := range v.Ranges {
		writeLine(`<rect x="%d" width="%d" height="100%%" fill="#e69f00" fill-opacity="0.12" stroke="white" stroke-width="2"/>`, mark.Left, mark.Width)
		writeLine(`<text x="%d" dx="4" y="16" font-weight="bold" fill="#8a5f00">%s</text>`, mark.Left, html.EscapeString(mark.Label))
	}
	for _, panel := range v.Panels {
		writeLine(`<g transform="translate(0 %d)">`, panel.Top)
		writeLine(`<text y="-6" font-weight="bold">%s</text>`, html.EscapeString(panel.Title))
		writeLine(`<text x="-6" y="8" text-anchor="end">%s</text>`, panel.Maximum)
		writeLine(`<text x="-6" y="%d" text-anchor="end">0</text>`, panelHeight)
		writeLine(`<rect width="%d" height="%d" fill="none" stroke="#bbb"/>`, panelWidth, panelHeight)
		for _, tick := range v.Ticks {
			writeLine(`<text x="%d" y="%d" dy="12" text-anchor="middle" font-size="9" fill="#777">%s</text>`, tick.Left, panelHeight, tick.Label)
		}
		writeLine(`<polyline points="%s" fill="none" stroke="#0072b2" stroke-width="1.5"/>`, panel.Points)
		writeLine(`</g>`)
	}
	writeLine("</g>\n</svg>")
	return buffered.Flush()
}

func newPanelView(top int, plotted series, summaries []Summary, getLeft func(time.Time) int) panelView {
	maximum := 1.0
	for index := range summaries {
		maximum = max(maximum, plotted.getValue(&summaries[index]))
	}
	maximum = roundUpToStep(maximum)
	var points strings.Builder
	for index := range summaries {
		summary := &summaries[index]
		end := summary.Start.Add(time.Duration(summary.Seconds * float64(time.Second)))
		fmt.Fprintf(&points, "%d,%.1f ", getLeft(end), panelHeight*(1-plotted.getValue(summary)/maximum))
	}
	return panelView{Top: top, Title: plotted.title, Maximum: humanize.SI(maximum, ""), Points: points.String()}
}

// roundUpToStep returns the smallest of 1, 2 or 5 times a power of ten that is not below the positive value.
func roundUpToStep(value float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if value <= factor*power {
			return factor * power
		}
	}
	return 10 * power
}
