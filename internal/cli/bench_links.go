package cli

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/spf13/pflag"

	"custody/internal/base/units"
	"custody/internal/bench"
	"custody/internal/bench/homenet"
)

// The workload of one volunteer, which --links selects.
const (
	homePeerCount     = 24
	homePeersPerGroup = 6
	homeEpoch         = time.Minute
	homeHandoffRate   = 3333.0 / 600
	homeReadRate      = 0.25
	homeWriteRate     = 0.01
)

// homeNetworkFlags each put the local archive on the home network.
var homeNetworkFlags = []string{"links", "outbound-only", "symmetric-nat", "round-trip", "all-uplinks"}

func (o *benchOptions) addLinkFlags(flags *pflag.FlagSet) {
	flags.StringVar((*string)(&o.homes.Profile), "links", "", "home, symmetric, mixed or regions: put each peer behind its own emulated router; see above")
	flags.Float64Var(&o.homes.OutboundOnlyShare, "outbound-only", 0, "`share` of the homes, 0 to 1, that cannot be dialled (default 0.5 with mixed links)")
	flags.Float64Var(&o.homes.SymmetricShare, "symmetric-nat", 0.2, "`share` of the outbound-only homes whose router changes source ports")
	flags.DurationVar(&o.homes.RoundTrip, "round-trip", 0, "between any two homes, the client's too")
	flags.Var((*units.Rate)(&o.homes.UplinkRate), "all-uplinks", "uplink of every home")
	flags.Float64Var(&o.config.HouseholdUploadShare, "household-upload", 0, "`share` of the homes in which another program uploads without pause")
	flags.Float64Var(&o.config.HouseholdDownloadShare, "household-download", 0, "`share` of the homes in which another program downloads without pause")
}

func (o *benchOptions) completeLinks(flags *pflag.FlagSet) error {
	if o.homes.Profile != "" && o.homes.Profile != homenet.ProfileUnlimited {
		o.applyHomeDefaults(flags)
	} else if o.config.HouseholdUploadShare > 0 || o.config.HouseholdDownloadShare > 0 {
		return errors.New("--household-upload and --household-download need --links home, symmetric or mixed")
	}
	if !slices.ContainsFunc(homeNetworkFlags, flags.Changed) {
		return nil
	}
	o.homes.Profile, o.archive.Homes = cmp.Or(o.homes.Profile, homenet.ProfileUnlimited), &o.homes
	return o.homes.Validate()
}

func (o *benchOptions) applyHomeDefaults(flags *pflag.FlagSet) {
	archive, config := &o.archive, &o.config
	setDefault(flags, "peers", &archive.PeerCount, homePeerCount)
	setDefault(flags, "groups", &archive.GroupCount, max(archive.PeerCount/homePeersPerGroup, 1))
	setDefault(flags, "epoch", &archive.Epoch, homeEpoch)
	setDefault(flags, "sizes", &config.Dataset.Sizes, bench.SizesLognormal)
	o.applyVolunteerRates(flags)
	setDefault(flags, "warmup", &config.Warmup, min(archive.Epoch, homeEpoch))
	setDefault(flags, "interval", &config.SamplingPeriod, 3*time.Second)
	if config.Scenario == "" {
		setDefault(flags, "duration", &config.Duration, 2*archive.Epoch)
	}
	if o.homes.Profile == homenet.ProfileMixed {
		setDefault(flags, "outbound-only", &o.homes.OutboundOnlyShare, 0.5)
	}
}

func (o *benchOptions) applyVolunteerRates(flags *pflag.FlagSet) {
	peerCount := float64(o.archive.PeerCount)
	setDefault(flags, "objects", &o.config.Dataset.ObjectCount, int(peerCount*o.archive.Epoch.Seconds()*homeHandoffRate))
	setDefault(flags, "reads", &o.config.ReadRate, peerCount*homeReadRate)
	setDefault(flags, "writes", &o.config.WriteRate, peerCount*homeWriteRate)
}

func setDefault[Value any](flags *pflag.FlagSet, name string, variable *Value, value Value) {
	if !flags.Changed(name) {
		*variable = value
	}
}
