// Package allowance decides, from a volunteer's active hours and monthly traffic, how much a peer may hold and when it must pause.
// A paused peer only polls for alerts, and only while it has documents. The functions are pure.
package allowance

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"custody/internal/base/units"
)

const (
	longestMonth = 31 * 24 * time.Hour
	// rotationShare of the remaining traffic is for held documents. The rest is for reads, gossip and measurements.
	rotationShare = 0.8
	// handoffFactor is the traffic of sending or receiving one byte of a document, with headers, acknowledgements and some failed attempts.
	handoffFactor = 1.2

	// The peer may send burstFactor times its mean rate, so that reads stay quick although no flood of them can use up the month between two checks.
	burstFactor      = 50
	minUploadCeiling = 1e6 / 8
	// The margin covers what no count has: retransmissions, DNS, port mapping, and the attempts to connect to a paused peer.
	// It also covers marginDuration of traffic in both directions, which is several times CheckInterval.
	marginShare    = 0.01
	marginDuration = 5 * time.Second

	// minHandoffDuration suffices for the seats, and for the documents of a peer that has not had to measure its uplink.
	minHandoffDuration = time.Minute
	// reserveFactor allows for readers, or a household, that use half of the uplink during the handoffs before a pause.
	reserveFactor = 2
	// maxPaddingShare of the monthly traffic is a tenth of the margin.
	maxPaddingShare = marginShare / 10

	// CheckInterval is the longest time for which a running peer may overlook a Pause.
	CheckInterval = time.Second

	// minAlertPollDelay separates the polls of a paused peer that still has documents. Each has up to about alertPollSize bytes.
	minAlertPollDelay = time.Minute
	alertPollSize     = 16 << 10
)

// Limits are the volunteer's settings. Each zero field is no limit.
type Limits struct {
	ActiveHours    units.DailyHours
	MonthlyTraffic units.Size // Of both directions together, in a calendar month of local time.
}

// Usage is the traffic of one month.
type Usage struct {
	Month     string // As in "2030-01".
	ByteCount int64
	// ClockMonth is the month that the clock last showed, if that precedes Month. Either may be the wrong one.
	ClockMonth string `json:",omitempty"`
}

// AddBytes begins a new count once the clock passes Month, or passes ClockMonth without returning to Month.
// A clock that steps back therefore frees no traffic, and one that was years ahead does not stop the monthly reset.
func (u *Usage) AddBytes(now time.Time, count int64) {
	switch month := now.Format("2006-01"); {
	case month == u.Month:
		u.ClockMonth = ""
	case month > cmp.Or(u.ClockMonth, u.Month):
		*u = Usage{Month: month}
	default:
		u.ClockMonth = month
	}
	u.ByteCount += count
}

func getNextMonth(now time.Time) time.Time {
	return time.Date(now.Year(), now.Month()+1, 1, 0, 0, 0, 0, now.Location())
}

// Pause is a time in which a peer must not run. The zero value is none.
type Pause struct {
	Reason     string
	Start, End time.Time
}

// ManualPause lasts until the volunteer resumes the peer, so it includes no time.
var ManualPause = Pause{Reason: "you paused it"}

// IncludesTime is false before Start, because the clock has then been corrected.
func (p Pause) IncludesTime(now time.Time) bool {
	wallTime := now.Round(0) // Otherwise Before would compare the monotonic readings, which no correction changes.
	return !wallTime.Before(p.Start) && wallTime.Before(p.End)
}

func (p Pause) String() string {
	if p == ManualPause {
		return "paused until you resume it"
	}
	return fmt.Sprintf("paused until %s, because %s", p.End.Format("2006-01-02 15:04"), p.Reason)
}

// Reserve is what a peer needs to hand off its documents and seats.
type Reserve struct {
	Duration  time.Duration
	ByteCount int64
}

// GetReserve takes the peer's uplink in bytes per second, or zero if that is unknown or unlimited.
func (l Limits) GetReserve(heldBytes, uplink int64) Reserve {
	reserve := Reserve{Duration: minHandoffDuration, ByteCount: int64(reserveFactor*handoffFactor*float64(heldBytes)) + l.GetMargin()}
	if uplink > 0 {
		reserve.Duration += reserveFactor * time.Duration(heldBytes/uplink) * time.Second
	}
	return reserve
}

// FindPause returns the pause that is due if the peer still needs reserve. With the zero Reserve, its traffic must end at once.
func (l Limits) FindPause(now time.Time, usage Usage, reserve Reserve) Pause {
	usage.AddBytes(now, 0)
	if l.MonthlyTraffic > 0 && usage.ByteCount+reserve.ByteCount+l.GetMargin() >= int64(l.MonthlyTraffic) {
		return Pause{fmt.Sprintf("max_monthly_traffic is %s, and this month's is nearly used up", l.MonthlyTraffic), now, getNextMonth(now)}
	}
	start, end := l.ActiveHours.FindPeriod(now)
	if !start.After(now) && end.Sub(now) <= reserve.Duration {
		start, _ = l.ActiveHours.FindPeriod(end)
	}
	if l.ActiveHours != "" && start.After(now) {
		return Pause{fmt.Sprintf("active_hours is %q", l.ActiveHours), now, start}
	}
	return Pause{}
}

// GetAlertPollDelay returns whether a paused peer may poll for alerts now, and the time until its next poll.
// The polls spread over the month what remains of its traffic, including half of the margin, which a paused peer hardly needs.
func (l Limits) GetAlertPollDelay(now time.Time, usage Usage) (delay time.Duration, isAllowed bool) {
	if l.MonthlyTraffic == 0 {
		return minAlertPollDelay, true
	}
	usage.AddBytes(now, 0)
	pollCount := (int64(l.MonthlyTraffic) - l.GetMargin()/2 - usage.ByteCount) / alertPollSize
	return max(getNextMonth(now).Sub(now)/time.Duration(max(pollCount, 1)), minAlertPollDelay), pollCount > 0
}

// GetMeanUploadRate returns the bytes per second that the peer can send during all active hours of a month, or zero for no limit.
func (l Limits) GetMeanUploadRate() int64 {
	return int64(math.Ceil(float64(l.MonthlyTraffic) / 2 / (l.ActiveHours.GetDayShare() * longestMonth.Seconds())))
}

// GetUploadCeiling returns the most bytes per second that the peer may send, or zero for no limit.
func (l Limits) GetUploadCeiling() int64 {
	if l.MonthlyTraffic == 0 {
		return 0
	}
	return max(int64(burstFactor*float64(l.MonthlyTraffic)/2/longestMonth.Seconds()), minUploadCeiling)
}

// AllowsPadding reports whether the peer may receive size bytes with which another measures its uplink.
// Neither the upload ceiling nor the load limit bounds them, so they could use up the reserve between two checks.
func (l Limits) AllowsPadding(size int64) bool {
	return l.MonthlyTraffic == 0 || float64(size) <= maxPaddingShare*float64(l.MonthlyTraffic)
}

// GetMargin returns the part of the monthly traffic that the count never reaches.
func (l Limits) GetMargin() int64 {
	return int64(marginShare*float64(l.MonthlyTraffic)) + l.GetSavedLead()
}

// GetSavedLead returns the bytes by which a running peer saves its count in advance. Each crash costs at most that much of the month.
func (l Limits) GetSavedLead() int64 {
	return int64(2 * marginDuration.Seconds() * float64(l.GetUploadCeiling()))
}

// GetLoadLimit returns the bytes that the peer can receive and send in every epoch until the month ends.
// It counts at least a day, or the last hours of a month would attract a load that the next month cannot carry.
func (l Limits) GetLoadLimit(now time.Time, usage Usage, epoch time.Duration) int64 {
	if l.MonthlyTraffic == 0 {
		return math.MaxInt64
	}
	usage.AddBytes(now, 0)
	remainingBytes := max(int64(l.MonthlyTraffic)-2*l.GetMargin()-usage.ByteCount, 0)
	remainingSeconds := l.ActiveHours.GetDayShare() * max(getNextMonth(now).Sub(now), 24*time.Hour).Seconds()
	// A pause hands off everything, so even a long epoch moves the load at least once.
	epochCount := max(remainingSeconds/epoch.Seconds(), 1)
	return int64(rotationShare * float64(remainingBytes) / (2 * handoffFactor * epochCount))
}
