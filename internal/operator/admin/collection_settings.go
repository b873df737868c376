package admin

import (
	"context"
	"strings"
	"time"

	"custody/internal/access/profile"
	"custody/internal/protocol"
)

// CollectionSettings are changes of a collection. A zero field changes nothing.
type CollectionSettings struct {
	IsHeld *bool
	Epoch  profile.Duration // DefaultDuration selects the archive's.
}

// ApplyAssignment changes one setting as told by "NAME=VALUE".
func (s *CollectionSettings) ApplyAssignment(assignment string) (err error) {
	switch key, value := cutAssignment(assignment); {
	case key == "hold" && (value == "on" || value == "off"):
		s.IsHeld = new(value == "on")
	case key == "epoch":
		s.Epoch, err = parseOptionalDurationSetting(key, value)
	default:
		err = protocol.NewError(protocol.CodeInvalid, "invalid setting %q: expected hold=on|off or epoch=DURATION|default", assignment)
	}
	return err
}

func cutAssignment(assignment string) (key, value string) {
	key, value, _ = strings.Cut(strings.ToLower(strings.ReplaceAll(assignment, " ", "")), "=")
	return key, value
}

// SetCollection returns once every group enforces the changes. After an error some may, and repeating the call is safe.
func (a *Admin) SetCollection(ctx context.Context, name string, changes CollectionSettings) (Collection, error) {
	state, err := a.findCollection(name)
	if err != nil {
		return Collection{}, err
	}
	if archiveEpoch := a.GetSettings().Epoch; changes.Epoch > 0 && changes.Epoch < archiveEpoch {
		return Collection{}, protocol.NewError(protocol.CodeInvalid, "epoch is %s, expected at least the archive's %s", changes.Epoch, archiveEpoch)
	}
	state, err = a.updateCollection(ctx, nil, state, func(state *protocol.Collection) error {
		if changes.IsHeld != nil {
			state.IsHeld = *changes.IsHeld
		}
		if changes.Epoch != 0 {
			state.Epoch = time.Duration(max(changes.Epoch, 0))
		}
		return nil
	})
	return a.describeCollection(state), err
}

// updateCollection is changeCollection, followed by the order and by the confirmation of every group. issuer may be nil unless change adds a generation.
// The order precedes the ledgers, so that a group which is rebuilt without a survivor finds every state that a caller has seen confirmed.
func (a *Admin) updateCollection(ctx context.Context, issuer *Issuer, known protocol.Collection, change func(*protocol.Collection) error) (protocol.Collection, error) {
	state, err := a.changeCollection(ctx, known, change)
	switch {
	case err != nil, state.HasState(a.getCollectionStates().FindByID(state.ID)):
	case issuer != nil:
		err = a.publishCollections(ctx, issuer, state)
	default:
		err = a.publishOrder(ctx, protocol.Order{Kind: protocol.OrderCollections, Collections: []protocol.Collection{state}})
	}
	if err != nil {
		return state, err
	}
	return state, a.confirmCollection(ctx, state)
}
