package datadir

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"unicode"

	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/base/units"
	"custody/internal/peer/allowance"
)

const (
	// DefaultListenAddress is the Listen of a peer that chooses none.
	DefaultListenAddress = ":7100"
	// minUploadRate is the lowest limit at which a few concurrent streams do not time out.
	minUploadRate units.Rate = 64e3 / 8
	// minStorageSize refuses a limit whose unit was left out, such as 10 for 10 GB.
	minStorageSize units.Size = 1e3
	// minMonthlyTraffic leaves half of the limit beside the margins. A lower one has probably lost its unit.
	minMonthlyTraffic units.Size = 10e6
	// minBareStorageSize is the lowest TOML integer that is taken for bytes.
	minBareStorageSize = 1e6
)

// Config holds the settings of peer.toml.
type Config struct {
	Listen     string     `toml:"listen" comment:"The TCP address to listen on."`
	Advertise  string     `toml:"advertise" comment:"The host:port that others dial. If empty, the peer follows its address as others see it."`
	MaxStorage units.Size `toml:"max_storage" comment:"The most disk space for copies, such as '10 GB'. Zero means no limit."`
	MaxUpload  units.Rate `toml:"max_upload" comment:"The upload limit, such as '20 Mbit/s', which danger lifts. Zero means no limit."`
	Metrics    string     `toml:"metrics" comment:"The address of the Prometheus endpoint, such as '127.0.0.1:9710'. If empty, there is none."`

	// These two are omitted if they are not set, because earlier releases refuse a key that they do not know.
	MaxMonthlyTraffic units.Size       `toml:"max_monthly_traffic,omitempty" comment:"The most traffic in a calendar month, up and down together, such as '100 GB', which danger lifts."`
	ActiveHours       units.DailyHours `toml:"active_hours,omitempty" comment:"The local hours in which the peer runs, such as '22:00-07:00', which danger lifts."`

	// Both features are on by default. A volunteer disables port mapping to leave the router unchanged, and may then be outbound-only
	// (journal/outbound-only-peers.md), and the page to open no port on loopback (journal/volunteer-page.md).
	DisablePortMapping bool `toml:"disable_port_mapping" comment:"If true, the peer never asks the router to forward a port with UPnP or NAT-PMP."`
	DisablePage        bool `toml:"disable_page,omitempty" comment:"If true, the peer does not serve its page on loopback."`
	// IsStableContact lets profiles and invitations reach the archive after all their contacts have left. It is off by default, because a
	// former member can find such a peer by scanning addresses. Turn it on for a peer whose address is no secret. See journal/stable-contacts.md.
	IsStableContact bool `toml:"stable_contact,omitempty" comment:"If true, the peer answers members that know its address, but not its ID."`
}

type configFile struct {
	Version int `toml:"version"`
	Config
}

// NewBootstrapConfig returns the Config of a peer whose directory record has address.
// It listens on every interface, because address may be that of a router, unless address is on loopback.
func NewBootstrapConfig(address string) Config {
	host, port, _ := net.SplitHostPort(address)
	if ip, err := netip.ParseAddr(host); host == "localhost" || err == nil && ip.IsLoopback() {
		return Config{Listen: address}
	}
	return Config{Listen: ":" + port}
}

// Validate returns an error that names the first malformed setting.
func (c Config) Validate() error {
	if _, _, isValid := splitAddress(c.Listen); !isValid {
		return fmt.Errorf("listen is %q, expected HOST:PORT or :PORT", c.Listen)
	}
	if _, _, isValid := splitAddress(c.Metrics); c.Metrics != "" && !isValid {
		return fmt.Errorf("metrics is %q, expected HOST:PORT", c.Metrics)
	}
	if c.MaxStorage != 0 && c.MaxStorage < minStorageSize {
		return fmt.Errorf("max_storage is %d bytes, expected at least %s with a unit, such as '10 GB', or 0", c.MaxStorage, minStorageSize)
	}
	if c.MaxUpload != 0 && c.MaxUpload < minUploadRate {
		return fmt.Errorf("max_upload is %d bytes per second, expected at least '%s', or 0", c.MaxUpload, minUploadRate)
	}
	if c.MaxMonthlyTraffic != 0 && c.MaxMonthlyTraffic < minMonthlyTraffic {
		return fmt.Errorf("max_monthly_traffic is %d bytes, expected at least %s with a unit, such as '100 GB', or 0", c.MaxMonthlyTraffic, minMonthlyTraffic)
	}
	if err := c.ActiveHours.Set(string(c.ActiveHours)); err != nil {
		return fmt.Errorf("active_hours: %w", err)
	}
	host, port, isValid := splitAddress(c.Advertise)
	if c.Advertise != "" && (!isValid || host == "" || port == 0 || net.ParseIP(host).IsUnspecified()) {
		return fmt.Errorf("advertise is %q, expected a HOST:PORT that other peers can dial", c.Advertise)
	}
	return nil
}

// GetLimits returns the settings that can pause the peer.
func (c Config) GetLimits() allowance.Limits {
	return allowance.Limits{ActiveHours: c.ActiveHours, MonthlyTraffic: c.MaxMonthlyTraffic}
}

func splitAddress(address string) (host string, port uint64, isValid bool) {
	host, portText, err := net.SplitHostPort(address)
	if err == nil {
		port, err = strconv.ParseUint(portText, 10, 16)
	}
	return host, port, err == nil && !strings.ContainsFunc(host, unicode.IsSpace)
}

// ReadConfig reads peer.toml.
func (d *Directory) ReadConfig() (Config, error) {
	path := d.getFilePath(configFileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return Config{}, err
	}
	file := configFile{Config: Config{Listen: DefaultListenAddress}}
	if err := profile.DecodeTOML(text, formatVersion, &file); err != nil {
		return Config{}, fmt.Errorf("%s: %w; settings are written like max_storage = '10 GB', listen = ':7100' and disable_port_mapping = true", path, err)
	}
	if err := cmp.Or(checkUnits(text), file.Validate()); err != nil {
		return Config{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Config, nil
}

// checkUnits refuses a limit that is an integer, quoted or not, and may not mean bytes, as which the decoder would store it.
func checkUnits(text []byte) error {
	var values map[string]any
	err := profile.DecodeTOML(text, formatVersion, &values)
	for key, value := range values {
		switch number, _ := strconv.ParseInt(strings.TrimSpace(fmt.Sprint(value)), 10, 64); {
		case number > 0 && number < minBareStorageSize && strings.EqualFold(key, "max_storage"):
			return fmt.Errorf("max_storage is %d, expected a size with a unit, such as '10 GB'", number)
		case number != 0 && strings.EqualFold(key, "max_upload"):
			return fmt.Errorf("max_upload is %d without a unit, expected bits as in '20 Mbit/s', or bytes as in '2.5 MB/s'", number)
		}
	}
	return err
}

// WriteConfig durably replaces peer.toml.
func (d *Directory) WriteConfig(config Config) error {
	return writeTOML(fsutil.WriteFile, d.getFilePath(configFileName),
		"Settings of this peer. Restart it after a change. Flags of 'custody peer' override them.", configFile{formatVersion, config})
}
