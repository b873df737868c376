package protocol

import (
	"testing"
	"time"
)

func TestHistogramQuantilesCoverOnlyTheInterval(t *testing.T) {
	var first, second Histogram
	first.Record(time.Hour, 1000)
	earlier := first.Clone()
	first.Record(0, 50)
	first.Record(10*time.Millisecond, 49)
	second.Record(time.Second, 1)
	first.Subtract(earlier)
	first.Add(second)
	for quantile, expected := range map[float64]time.Duration{0.5: histogramResolution, 0.99: 10 * time.Millisecond, 1: time.Second} {
		if actual := first.GetQuantile(quantile); actual < expected || actual > expected*105/100 {
			t.Errorf("quantile %v is %s, expected %s or up to 5%% more", quantile, actual, expected)
		}
	}
}
