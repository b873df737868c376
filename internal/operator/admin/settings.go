package admin

import (
	"context"
	"strings"
	"time"

	"custody/internal/access/profile"
	"custody/internal/base/units"
	"custody/internal/core/directory"
	"custody/internal/protocol"
)

// The limits of an epoch.
const (
	MinEpoch = time.Second
	MaxEpoch = 365 * 24 * time.Hour
)

// Rotation tells whether holders hand off objects when their epoch ends.
type Rotation string

// The values of the setting "rotation". Evacuation ignores a pause.
const (
	RotationOn     Rotation = "on"
	RotationPaused Rotation = "paused"
)

// Settings holds the parameters that the administrator may change.
type Settings struct {
	Epoch    profile.Duration `json:"epoch"`
	Rotation Rotation         `json:"rotation"`
}

// GetEpoch returns Epoch as a time.Duration.
func (s Settings) GetEpoch() time.Duration { return time.Duration(s.Epoch) }

func (s Settings) isOverdue(holdDuration time.Duration) bool {
	return s.Rotation == RotationOn && holdDuration > s.GetEpoch()+protocol.GracePeriod
}

// deniesOverdue reports whether a holder's own clock shows that it has no overdue copy.
// A record compares the clocks of two leaders, so it can be overdue only because they differ.
func (s Settings) deniesOverdue(status *protocol.PeerStatus) bool {
	return status.Holder.OldestHoldDuration <= s.GetEpoch()+protocol.GracePeriod
}

// countAdmittedOverdue returns the copies that a holder's running process has held for too long, whatever their records say.
func (s Settings) countAdmittedOverdue(status *protocol.PeerStatus, uptime time.Duration) int64 {
	return int64(countIf(s.isOverdue(uptime)) * status.Holder.OverdueCount)
}

// countBlockedOverdue is countAdmittedOverdue for the groups that the holder does not reach. Those copies may be obsolete.
func (s Settings) countBlockedOverdue(status *protocol.PeerStatus, uptime time.Duration) int64 {
	return int64(countIf(s.isOverdue(uptime)) * status.Holder.BlockedOverdueCount)
}

// ApplyAssignment changes one setting as told by "epoch=DURATION" or "rotation=on|paused".
func (s *Settings) ApplyAssignment(assignment string) error {
	key, value, _ := strings.Cut(strings.ToLower(strings.ReplaceAll(assignment, " ", "")), "=")
	switch rotation := Rotation(value); {
	case key == "epoch":
		epoch, err := units.ParseDuration(value)
		if err != nil {
			return protocol.NewError(protocol.CodeInvalid, "epoch is %q, expected a duration such as 90s or 10m", value)
		}
		s.Epoch = profile.Duration(epoch)
		return validateEpoch(epoch)
	case key == "rotation" && (rotation == RotationOn || rotation == RotationPaused):
		s.Rotation = rotation
		return nil
	default:
		return protocol.NewError(protocol.CodeInvalid, "invalid setting %q: expected epoch=DURATION, rotation=on or rotation=paused", assignment)
	}
}

func validateEpoch(epoch time.Duration) error {
	if epoch < MinEpoch || epoch > MaxEpoch {
		return protocol.NewError(protocol.CodeInvalid, "epoch is %s, expected %s to %s", epoch, MinEpoch, MaxEpoch)
	}
	return nil
}

// GetSettings returns the settings in the local directory.
func (a *Admin) GetSettings() Settings {
	current := readTable(a, func(table *directory.Table) directory.Settings { return table.Orders.GetSettings() })
	if current.RotationPaused {
		return Settings{profile.Duration(current.Epoch), RotationPaused}
	}
	return Settings{profile.Duration(current.Epoch), RotationOn}
}

// SetSettings changes the settings that are not zero in changes, and returns once a majority of listSettingsPeers has saved the order.
// An error that matches ErrUnchecked means that the order is published, but that a concurrent one may replace it.
func (a *Admin) SetSettings(ctx context.Context, changes Settings) error {
	order := protocol.Order{Kind: protocol.OrderSettings, Epoch: changes.GetEpoch(), RotationPaused: changes.Rotation == RotationPaused}
	if changes.Epoch == 0 {
		order.KeptSettings |= protocol.SettingEpoch
	} else if err := validateEpoch(order.Epoch); err != nil {
		return err
	}
	if changes.Rotation == "" {
		order.KeptSettings |= protocol.SettingRotation
	}
	if err := a.checkAdministrator(); err != nil {
		return err
	}
	return a.publishSettingsOrder(ctx, order)
}
