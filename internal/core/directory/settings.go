package directory

import (
	"cmp"
	"time"

	"custody/internal/protocol"
)

const (
	// defaultParityEpochCount keeps the rotation of parity near a sixth of that of documents, which have about as many bytes.
	defaultParityEpochCount = 6
	// defaultRebuildEpochCount is a day at the default epoch. A holder that only sleeps returns sooner, so its documents get no second copy.
	defaultRebuildEpochCount = 144
	maxDefaultRebuildDelay   = 24 * time.Hour
	// A missing holder must be noticed within 25 minutes at the default epoch: after an hour, permanent churn loses a hundred times as much.
	heartbeatEpochCount  = 2
	maxHeartbeatInterval = 20 * time.Minute
)

// Settings holds the parameters that the administrator may change.
type Settings struct {
	Epoch          time.Duration
	RotationPaused bool
	// IsParityOff is set only by an order. A table that has lost its orders therefore never makes a leader remove stripes.
	IsParityOff bool
	// HasParityFormat means that the archive's target format version allows parity.
	HasParityFormat bool
	ParityEpoch     time.Duration // Zero selects the default.
	RebuildDelay    time.Duration // Zero selects the default.

	collections *collectionEpochs // Nil while no collection has an epoch of its own.
}

// UsesParity reports whether the archive protects its documents by parity, and places objects by their classes.
func (s Settings) UsesParity() bool { return s.HasParityFormat && !s.IsParityOff }

// GetParityEpoch returns the time after which a parity object changes holder. It is never below Epoch.
// Stripes mix collections, so by default parity moves no more often than the slowest. Otherwise it would undo what that epoch saves.
func (s Settings) GetParityEpoch() time.Duration {
	return max(cmp.Or(s.ParityEpoch, max(defaultParityEpochCount*s.Epoch, s.collections.getLongest())), s.Epoch)
}

// GetEpochOf returns the time after which an object of a class changes holder.
func (s Settings) GetEpochOf(class protocol.BatchClass) time.Duration {
	if class.Kind == protocol.KindParity {
		return s.GetParityEpoch()
	}
	return max(s.Epoch, s.collections.getEpoch(class.Collection))
}

// GetLoad returns how many of byteCount bytes of a class move in one Epoch.
func (s Settings) GetLoad(class protocol.BatchClass, byteCount int64) int64 {
	epoch := s.GetEpochOf(class)
	if epoch == s.Epoch || s.Epoch <= 0 {
		return byteCount
	}
	return int64(float64(byteCount) * float64(s.Epoch) / float64(epoch))
}

// GetBatchClass returns the class of the batches that may contain an object.
func (s Settings) GetBatchClass(id protocol.ObjectID) protocol.BatchClass {
	class := protocol.BatchClass{Kind: id.GetRotationKind()}
	if s.collections != nil && s.collections.getEpoch(id.GetCollection()) > s.Epoch {
		class.Collection = id.GetCollection()
	}
	if s.UsesParity() {
		class.Slots.AddSlot(id.GetSlot())
	}
	return class
}

// GetHeartbeatInterval returns the longest time for which a running holder of parity sends no request to its group.
func (s Settings) GetHeartbeatInterval() time.Duration {
	return min(heartbeatEpochCount*s.Epoch, maxHeartbeatInterval)
}

// GetRebuildDelay returns how long a holder must be missing before its documents are rebuilt from parity.
func (s Settings) GetRebuildDelay() time.Duration {
	return cmp.Or(s.RebuildDelay, min(defaultRebuildEpochCount*min(s.Epoch, maxDefaultRebuildDelay), maxDefaultRebuildDelay))
}

// GetViewSettings returns the settings that a peer has put into view.
func GetViewSettings(view *protocol.View) Settings {
	return Settings{
		Epoch: view.Epoch, RotationPaused: view.RotationPaused,
		IsParityOff: view.IsParityOff, HasParityFormat: view.HasParityFormat, ParityEpoch: view.ParityEpoch, RebuildDelay: view.RebuildDelay,
	}
}

func (s Settings) createView() *protocol.View {
	return &protocol.View{
		Epoch: s.Epoch, RotationPaused: s.RotationPaused,
		IsParityOff: s.IsParityOff, HasParityFormat: s.HasParityFormat, ParityEpoch: s.ParityEpoch, RebuildDelay: s.RebuildDelay,
	}
}

// settingAssignments copies each setting from an order.
var settingAssignments = [...]struct {
	setting     protocol.SettingSet
	assignValue func(*Settings, *protocol.Order)
}{
	{protocol.SettingEpoch, func(s *Settings, order *protocol.Order) { s.Epoch = order.Epoch }},
	{protocol.SettingRotation, func(s *Settings, order *protocol.Order) { s.RotationPaused = order.RotationPaused }},
	{protocol.SettingParity, func(s *Settings, order *protocol.Order) { s.IsParityOff = order.IsParityOff }},
	{protocol.SettingParityEpoch, func(s *Settings, order *protocol.Order) { s.ParityEpoch = max(order.ParityEpoch, 0) }},
	{protocol.SettingRebuildDelay, func(s *Settings, order *protocol.Order) { s.RebuildDelay = max(order.RebuildDelay, 0) }},
}
