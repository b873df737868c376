package homenet

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// Profile names a distribution of links.
type Profile string

// The profiles.
const (
	// ProfileUnlimited has routers, but no rate limit, delay or loss.
	ProfileUnlimited Profile = "unlimited"
	// ProfileHome has 20 Mbit/s up, 100 Mbit/s down, and round trips of 40 to 160 ms.
	ProfileHome Profile = "home"
	// ProfileSymmetric is ProfileHome with 20 Mbit/s each way.
	ProfileSymmetric Profile = "symmetric"
	// ProfileMixed is ProfileHome, but a fifth of the uplinks have 5 Mbit/s, a fifth have
	// 100 Mbit/s, and a fifth of the homes lose 0.1% of their packets.
	ProfileMixed Profile = "mixed"
	// ProfileRegions has no rate limit. Its three regions are 40, 90 and 150 ms apart, and each path loses 0.2% of its packets.
	ProfileRegions Profile = "regions"
)

const (
	minHomeRoundTrip = 20 * time.Millisecond
	maxHomeRoundTrip = 80 * time.Millisecond
	// clientRegion is neither the most nor the least central one.
	clientRegion Region = 1
)

func newRegionalLink(region Region) Link {
	return Link{Region: region, RoundTrip: time.Millisecond, LossShare: 0.001}
}

// Population describes any number of homes, the same in every run.
type Population struct {
	Profile Profile
	// OutboundOnlyShare of the homes forward no port, and SymmetricShare of those have NATSymmetric.
	OutboundOnlyShare, SymmetricShare float64
	RoundTrip                         time.Duration // If not zero, the round trip between any two homes.
	UplinkRate                        int64         // If not zero, the bytes per second of every uplink.
	// AdjustHome, if not nil, changes the Spec with an index. AdjustClient changes that of the client home.
	AdjustHome   func(index int, spec *Spec)
	AdjustClient func(spec *Spec)
}

// Validate reports the first field that is out of range.
func (p *Population) Validate() error {
	switch {
	case !slices.Contains([]Profile{ProfileUnlimited, ProfileHome, ProfileSymmetric, ProfileMixed, ProfileRegions}, p.Profile):
		return fmt.Errorf("invalid link profile %q: expected %s, %s, %s, %s or %s",
			p.Profile, ProfileHome, ProfileSymmetric, ProfileMixed, ProfileRegions, ProfileUnlimited)
	case !isShare(p.OutboundOnlyShare) || !isShare(p.SymmetricShare):
		return fmt.Errorf("the outbound-only and symmetric shares are %g and %g, expected 0 to 1", p.OutboundOnlyShare, p.SymmetricShare)
	case p.RoundTrip < 0:
		return fmt.Errorf("the round trip is %s, expected at least 0", p.RoundTrip)
	}
	return nil
}

func isShare(value float64) bool { return value >= 0 && value <= 1 }

// GetSpec returns the home with an index. Among the first initialCount homes, the dialable ones come first.
// Later indexes repeat them.
func (p *Population) GetSpec(index, initialCount int) (spec Spec) {
	rank := index % initialCount
	if p.Profile == ProfileRegions {
		spec.Link = newRegionalLink(Region(rank % len(regionRoundTrips)))
	} else if p.Profile != ProfileUnlimited {
		// Multiples of the golden ratio spread evenly over any range of ranks.
		_, fraction := math.Modf(float64(rank) * math.Phi)
		roundTrip := minHomeRoundTrip + time.Duration(fraction*float64(maxHomeRoundTrip-minHomeRoundTrip))
		spec.Link = Link{UplinkRate: 20 * Megabit, DownlinkRate: 100 * Megabit, RoundTrip: roundTrip}
	}
	if p.Profile == ProfileSymmetric {
		spec.DownlinkRate = spec.UplinkRate
	}
	if p.Profile == ProfileMixed {
		spec.UplinkRate = [...]int64{20, 5, 20, 100, 20}[rank%5] * Megabit
		if rank%5 == rank/5%5 {
			spec.LossShare = 0.001
		}
	}
	outboundRank := float64(rank-initialCount) + math.Round(p.OutboundOnlyShare*float64(initialCount))
	spec.ForwardsPort = outboundRank < 0
	if !spec.ForwardsPort && math.Round((outboundRank+1)*p.SymmetricShare) > math.Round(outboundRank*p.SymmetricShare) {
		spec.NAT = NATSymmetric
	}
	if p.RoundTrip > 0 {
		spec.RoundTrip, spec.Region = p.RoundTrip/2, 0
	}
	if p.UplinkRate > 0 {
		spec.UplinkRate = p.UplinkRate
	}
	if p.AdjustHome != nil {
		p.AdjustHome(index, &spec)
	}
	return spec
}

// GetClientSpec returns the client home, which is outbound-only. It represents all researchers, so it has no rate limit.
func (p *Population) GetClientSpec() (spec Spec) {
	switch {
	case p.RoundTrip > 0:
		spec.RoundTrip = p.RoundTrip / 2
	case p.Profile == ProfileRegions:
		spec.Link = newRegionalLink(clientRegion)
	case p.Profile != ProfileUnlimited:
		spec.RoundTrip = (minHomeRoundTrip + maxHomeRoundTrip) / 2
	}
	if p.AdjustClient != nil {
		p.AdjustClient(&spec)
	}
	return spec
}
