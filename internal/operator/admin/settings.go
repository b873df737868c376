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

// The limits of an epoch, and of the other durations among the settings.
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

// Parity tells whether the archive protects its documents by parity. A pointer to it implements pflag.Value.
type Parity string

// The values of the setting "parity". An archive of the base format has no parity before its upgrade, whatever the setting.
const (
	ParityOn  Parity = "on"
	ParityOff Parity = "off"
)

func (p Parity) String() string { return string(p) }

// Set implements pflag.Value.
func (p *Parity) Set(text string) error {
	value := Parity(strings.ToLower(strings.TrimSpace(text)))
	if value != ParityOn && value != ParityOff {
		return protocol.NewError(protocol.CodeInvalid, "parity is %q, expected on or off", text)
	}
	*p = value
	return nil
}

// Type implements pflag.Value.
func (*Parity) Type() string { return "on|off" }

// DefaultDuration makes ParityEpoch or RebuildDelay follow the epoch again, if a change has it.
const DefaultDuration profile.Duration = -1

// Settings holds the parameters that the administrator may change.
type Settings struct {
	Epoch        profile.Duration `json:"epoch"`
	Rotation     Rotation         `json:"rotation"`
	Parity       Parity           `json:"parity"`
	ParityEpoch  profile.Duration `json:"parity_epoch"`
	RebuildDelay profile.Duration `json:"rebuild_after"`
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

// ApplyAssignment changes one setting as told by "NAME=VALUE".
func (s *Settings) ApplyAssignment(assignment string) (err error) {
	key, value := cutAssignment(assignment)
	switch rotation := Rotation(value); {
	case key == "epoch":
		s.Epoch, err = parseDurationSetting(key, value)
	case key == "rotation" && (rotation == RotationOn || rotation == RotationPaused):
		s.Rotation = rotation
	case key == "parity":
		err = s.Parity.Set(value)
	case key == "parity_epoch":
		s.ParityEpoch, err = parseOptionalDurationSetting(key, value)
	case key == "rebuild_after":
		s.RebuildDelay, err = parseOptionalDurationSetting(key, value)
	default:
		err = protocol.NewError(protocol.CodeInvalid,
			"invalid setting %q: expected epoch=DURATION, rotation=on|paused, parity=on|off, parity_epoch=DURATION|default or rebuild_after=DURATION|default", assignment)
	}
	return err
}

func parseDurationSetting(name, value string) (profile.Duration, error) {
	duration, err := units.ParseDuration(value)
	if err != nil {
		return 0, protocol.NewError(protocol.CodeInvalid, "%s is %q, expected a duration such as 90s or 10m", name, value)
	}
	return profile.Duration(duration), validateDuration(name, duration)
}

func parseOptionalDurationSetting(name, value string) (profile.Duration, error) {
	if value == "default" {
		return DefaultDuration, nil
	}
	return parseDurationSetting(name, value)
}

func validateDuration(name string, duration time.Duration) error {
	if duration < MinEpoch || duration > MaxEpoch {
		return protocol.NewError(protocol.CodeInvalid, "%s is %s, expected %s to %s", name, duration, MinEpoch, MaxEpoch)
	}
	return nil
}

// validateChanges checks the fields that are not zero. epoch is the one in effect.
func (s Settings) validateChanges(epoch time.Duration) (err error) {
	if s.Epoch != 0 {
		epoch, err = s.GetEpoch(), validateDuration("epoch", s.GetEpoch())
	}
	if parityEpoch := time.Duration(s.ParityEpoch); err == nil && parityEpoch > 0 && parityEpoch < epoch {
		return protocol.NewError(protocol.CodeInvalid, "parity_epoch is %s, expected at least the epoch of %s, because documents move first", parityEpoch, epoch)
	}
	return err
}

// createOrder returns the order that changes the settings that are not zero.
func (s Settings) createOrder() protocol.Order {
	selectSetting := func(isSelected bool, setting protocol.SettingSet) protocol.SettingSet {
		return protocol.SettingSet(countIf(isSelected)) * setting
	}
	return protocol.Order{
		Kind: protocol.OrderSettings, Epoch: s.GetEpoch(), RotationPaused: s.Rotation == RotationPaused,
		KeptSettings: selectSetting(s.Epoch == 0, protocol.SettingEpoch) | selectSetting(s.Rotation == "", protocol.SettingRotation),
		AddedSettings: selectSetting(s.Parity != "", protocol.SettingParity) | selectSetting(s.ParityEpoch != 0, protocol.SettingParityEpoch) |
			selectSetting(s.RebuildDelay != 0, protocol.SettingRebuildDelay),
		IsParityOff: s.Parity == ParityOff, ParityEpoch: time.Duration(max(s.ParityEpoch, 0)), RebuildDelay: time.Duration(max(s.RebuildDelay, 0)),
	}
}

// GetSettings returns the settings in the local directory, with the values of their defaults.
func (a *Admin) GetSettings() Settings {
	current := readTable(a, func(table *directory.Table) directory.Settings { return table.Orders.GetSettings() })
	settings := Settings{
		Epoch: profile.Duration(current.Epoch), Rotation: RotationOn, Parity: ParityOn,
		ParityEpoch: profile.Duration(current.GetParityEpoch()), RebuildDelay: profile.Duration(current.GetRebuildDelay()),
	}
	if current.RotationPaused {
		settings.Rotation = RotationPaused
	}
	if current.IsParityOff {
		settings.Parity = ParityOff
	}
	return settings
}

// SetSettings changes the settings that are not zero in changes, and returns once a majority of listSettingsPeers has saved the order.
// An error that matches ErrUnchecked means that the order is published, but that a concurrent one may replace it.
func (a *Admin) SetSettings(ctx context.Context, changes Settings) error {
	if err := changes.validateChanges(a.GetSettings().GetEpoch()); err != nil {
		return err
	}
	if err := a.checkAdministrator(); err != nil {
		return err
	}
	return a.publishSettingsOrder(ctx, changes.createOrder())
}
