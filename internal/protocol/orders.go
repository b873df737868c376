package protocol

// SignerKind tells which key signed an Order.
type SignerKind uint8

// The signers.
const (
	SignerOrderKey      SignerKind = iota // The archive's order key, with which releases of wire version 1 signed.
	SignerAdministrator                   // The key of Order.Administrator, which SignedOrder.Certificate certifies.
	SignerAuthority                       // The CA key.
)

// SettingSet is a bit set of settings.
type SettingSet uint8

// The settings.
const (
	SettingEpoch SettingSet = 1 << iota
	SettingRotation
	SettingParity
	SettingParityEpoch
	SettingRebuildDelay

	// BaseSettings are those of FormatBase. An order changes them unless Order.KeptSettings has them.
	// Signers of that format know no others, so an order changes another setting only if Order.AddedSettings has it.
	BaseSettings = SettingEpoch | SettingRotation
)

// ChangesSetting reports whether the order assigns a value to setting.
func (o *Order) ChangesSetting(setting SettingSet) bool {
	return o.Kind == OrderSettings && (BaseSettings&^o.KeptSettings|o.AddedSettings)&setting != 0
}
