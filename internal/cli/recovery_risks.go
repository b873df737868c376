package cli

import (
	"fmt"

	"github.com/dustin/go-humanize/english"

	"custody/internal/core/recovery"
	"custody/internal/operator/admin"
)

// recoveryRisk is one way in which recover can restore reads at the price of a wrong answer.
type recoveryRisk struct {
	flag, usage, effect string
	needsParity         bool
	getOption           func(*recovery.Options) *bool
	// countDocuments reports whether the risk concerns a group, and how many of its documents.
	countDocuments func(group admin.GroupRecovery, isAccepted bool) (count int64, isConcerned bool)
}

var recoveryRisks = []recoveryRisk{
	{
		flag:      "accept-lost-writes",
		usage:     "rebuild the groups without a majority, although that undoes the writes which only the lost witnesses knew",
		effect:    "A store, overwrite or delete that no surviving witness knows may be undone. First make sure that no client can reach the seized peers.",
		getOption: func(options *recovery.Options) *bool { return &options.AcceptsLostWrites },
		countDocuments: func(group admin.GroupRecovery, _ bool) (int64, bool) {
			return group.DocumentCount, group.NeededRebuild || group.IsResumed && !group.ConfirmsAbsence && len(group.LostHolders) > 0
		},
	},
	{
		flag:      "accept-stale",
		usage:     "open the rebuilt groups without waiting for unreachable peers, although they may then give outdated answers",
		effect:    "Until the unreachable peers return, a read may get an overwritten or deleted version, or \"not found\" for a document that only they know.",
		getOption: func(options *recovery.Options) *bool { return &options.AcceptsStale },
		countDocuments: func(group admin.GroupRecovery, isAccepted bool) (int64, bool) {
			awaitsPeers := len(group.UnreachablePeers)+len(group.UnreachableWitnesses) > 0
			return group.DocumentCount, (group.NeededRebuild || group.IsResumed) && awaitsPeers && (isAccepted || !group.ConfirmsAbsence)
		},
	},
	{
		flag:        "accept-decoded",
		usage:       "serve and rebuild from parity the documents of which a rebuilt group finds no copy, although a deleted or overwritten one may return",
		effect:      "No copy was found, and parity restores the recorded version, although a lost write may have deleted or overwritten it.",
		needsParity: true,
		getOption:   func(options *recovery.Options) *bool { return &options.AcceptsDecoded },
		countDocuments: func(group admin.GroupRecovery, isAccepted bool) (int64, bool) {
			if group.NeededRebuild && group.RecordCounts == nil {
				return 0, true // Only its ledger can tell.
			}
			count := group.DecodedCount + group.DecodableCount
			if isAccepted && len(group.UnreachablePeers) > 0 { // The consent lasts, and those peers may bring the shards of the others.
				count = group.DecodedCount + group.UnrecoveredCount
			}
			return count, count > 0
		},
	},
}

// statedRisk is a risk that concerns some groups.
type statedRisk struct {
	Flag       string `json:"flag"`
	IsAccepted bool   `json:"is_accepted"`
	Effect     string `json:"effect"`
	GroupCount int    `json:"group_count"`
	// DocumentCount is a lower bound if IsPartial: a group is not rebuilt yet, so only its reachable copies are known.
	DocumentCount int64 `json:"document_count"`
	IsPartial     bool  `json:"is_partial"`
}

func (r statedRisk) String() string {
	scope := english.Plural(int(r.DocumentCount), "document", "")
	if r.IsPartial && r.DocumentCount == 0 {
		scope = "documents that are counted after the recovery"
	} else if r.IsPartial {
		scope = "at least " + scope
	}
	return fmt.Sprintf("%s, for %s in %s. %s", r.Flag, scope, english.Plural(r.GroupCount, "group", ""), r.Effect)
}

func listRisks(groups []admin.GroupRecovery, options recovery.Options, usesParity bool) []statedRisk {
	risks := []statedRisk{}
	for _, risk := range recoveryRisks {
		stated := statedRisk{Flag: risk.flag, IsAccepted: *risk.getOption(&options), Effect: risk.effect}
		for _, group := range groups {
			if count, isConcerned := risk.countDocuments(group, stated.IsAccepted); isConcerned {
				stated.GroupCount, stated.DocumentCount = stated.GroupCount+1, stated.DocumentCount+count
				stated.IsPartial = stated.IsPartial || group.RecordCounts == nil
			}
		}
		if stated.GroupCount > 0 && (usesParity || !risk.needsParity) {
			risks = append(risks, stated)
		}
	}
	return risks
}
