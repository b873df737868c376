package datadir

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"custody/internal/access/identity"
	"custody/internal/access/profile"
	"custody/internal/base/fsutil"
	"custody/internal/core/directory"
	"custody/internal/protocol"
	"custody/internal/storage/logstore"
	"custody/test/testassert"
)

func createInvitation(t testing.TB, role protocol.Role) (Invitation, *identity.Authority) {
	authority, err := identity.CreateAuthority()
	testassert.RequireNoError(t, err)
	credentials, err := authority.Issue(protocol.Caller{ID: 1, Role: role}, time.Now().Add(time.Hour))
	testassert.RequireNoError(t, err)
	archive := directory.Archive{GroupCount: 4, WitnessCount: 3, Epoch: time.Minute, OrderKey: make([]byte, ed25519.PublicKeySize)}
	return Invitation{Domain: "north", Membership: profile.Membership{
		Archive: profile.ConvertArchive(archive), Credentials: credentials, Contacts: []profile.Contact{{ID: 2, Address: "127.0.0.1:1"}},
	}}, authority
}

func createLocked(t *testing.T) (*Locked, *identity.Authority) {
	invitation, authority := createInvitation(t, protocol.RolePeer)
	spec := Spec{Invitation: invitation, Config: Config{Listen: ":1", MaxStorage: 10 << 30}, WitnessRecords: [][]byte{{1}}}
	created, err := Create(filepath.Join(t.TempDir(), "peer"), spec)
	testassert.RequireNoError(t, err)
	locked, err := created.Lock()
	testassert.RequireNoError(t, err)
	t.Cleanup(func() { locked.Close() })
	return locked, authority
}

func TestRecordsOfAMonitorAreNoWitnessLog(t *testing.T) {
	locked, _ := createLocked(t)
	log, _, err := logstore.Open(locked.GetWitnessPath())
	testassert.RequireNoError(t, err)
	defer log.Close()
	testassert.RequireNoError(t, log.Rewrite([][]byte{protocol.Encode(&protocol.WitnessRecord{MonitorRecords: []protocol.MonitorRecord{{Group: 1}}})}))
	if testassert.RequireValue(locked.HasWitnessLog()) {
		t.Error("a monitor's record counts as a custody log")
	}
	testassert.RequireNoError(t, log.Append(protocol.Encode(&protocol.WitnessRecord{Writes: []protocol.ReplicaWrite{{Group: 1}}})))
	if !testassert.RequireValue(locked.HasWitnessLog()) {
		t.Error("a replica's write does not count as a custody log")
	}
}

func TestMovedDirectoryKeepsItsContents(t *testing.T) {
	locked, _ := createLocked(t)
	testassert.RequireNoError(t, locked.WriteState(protocol.PeerDanger))
	locked.Close()
	testassert.RequireNoError(t, os.Rename(locked.Path, locked.Path+"-moved"))
	moved, err := Open(locked.Path + "-moved")
	testassert.RequireNoError(t, err)
	state, stateErr := moved.ReadState()
	config, configErr := moved.ReadConfig()
	hasLog, logErr := moved.HasWitnessLog()
	testassert.RequireNoError(t, errors.Join(stateErr, configErr, logErr))
	if state != protocol.PeerDanger || config.MaxStorage != 10<<30 || !hasLog || moved.Invitation.Domain != "north" {
		t.Errorf("state is %s, config is %+v, witness log is %t, domain is %q", state, config, hasLog, moved.Invitation.Domain)
	}
}

func TestOpenCreatesNothing(t *testing.T) {
	parent := t.TempDir()
	_, err := Open(filepath.Join(parent, "absent"))
	testassert.RequireErrorText(t, err, "does not exist")
	_, err = Open(parent)
	testassert.RequireErrorText(t, err, "is not a data directory")
	if entries, _ := os.ReadDir(parent); len(entries) > 0 {
		t.Errorf("Open created %v", entries)
	}
}

func TestDirectoryInUseIsRefused(t *testing.T) {
	locked, _ := createLocked(t)
	if _, err := locked.Lock(); !errors.Is(err, fsutil.ErrLocked) {
		t.Errorf("error of a second Lock is %v, expected ErrLocked", err)
	}
	_, err := Create(locked.Path, Spec{Invitation: locked.Invitation, Config: Config{Listen: ":1"}})
	testassert.RequireErrorText(t, err, "is not empty")
}

func TestRevisionRisesDespiteClockStepAndLostFile(t *testing.T) {
	locked, _ := createLocked(t)
	first, firstErr := locked.RaiseRevision(5000)
	second, secondErr := locked.RaiseRevision(10)
	testassert.RequireNoError(t, os.Remove(locked.getFilePath(revisionFileName)))
	third, thirdErr := locked.RaiseRevision(6000)
	testassert.RequireNoError(t, errors.Join(firstErr, secondErr, thirdErr))
	if second <= first+1 || third <= second {
		t.Errorf("revisions are %d, %d and %d, expected each to rise by more than 1", first, second, third)
	}
}

func TestDamagedStateIsNeverReadAsActive(t *testing.T) {
	locked, _ := createLocked(t)
	for _, text := range []string{"1 dangxr", "2 danger", "garbage"} {
		testassert.RequireNoError(t, os.WriteFile(locked.getFilePath(stateFileName), []byte(text), fileMode))
		if state, err := locked.ReadState(); err == nil {
			t.Errorf("state file %q gave %s, expected an error", text, state)
		}
	}
}

func TestDamagedTableFallsBackToContacts(t *testing.T) {
	locked, _ := createLocked(t)
	testassert.RequireNoError(t, locked.SaveTable(EncodedTable{encoded: []byte("garbage")}))
	table, err := locked.ReadTable()
	if _, isKnown := table.Peers.GetPeer(2); err == nil || !isKnown {
		t.Errorf("error is %v and the contact is known: %t; expected both", err, isKnown)
	}
}

func TestSavingASharedTableLeavesTheSiblingUnchanged(t *testing.T) {
	invitation, _ := createInvitation(t, protocol.RolePeer)
	spec := Spec{Invitation: invitation, Config: Config{Listen: ":1"}, Table: []byte("bootstrap")}
	var err error
	spec.Sibling, err = Create(filepath.Join(t.TempDir(), "0"), spec)
	testassert.RequireNoError(t, err)
	second, err := Create(filepath.Join(t.TempDir(), "1"), spec)
	testassert.RequireNoError(t, err)
	locked, err := second.Lock()
	testassert.RequireNoError(t, err)
	defer locked.Close()
	testassert.RequireNoError(t, locked.SaveTable(EncodedTable{encoded: []byte("changed")}))
	if contents, _ := os.ReadFile(spec.Sibling.getFilePath(tableFileName)); string(contents) != "bootstrap" {
		t.Errorf("the sibling's table is %q, expected the bootstrap one", contents)
	}
}

func TestSavingATableErasesTheReplacedFile(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows does not replace an open file")
	}
	locked, _ := createLocked(t)
	testassert.RequireNoError(t, locked.SaveTable(EncodedTable{encoded: []byte("addresses")}))
	replaced, err := os.Open(locked.getFilePath(tableFileName))
	testassert.RequireNoError(t, err)
	defer replaced.Close()
	testassert.RequireNoError(t, locked.SaveTable(EncodedTable{encoded: []byte("few")}))
	remains, err := io.ReadAll(replaced)
	testassert.RequireNoError(t, err)
	if !bytes.Equal(remains, make([]byte, len("addresses"))) {
		t.Errorf("the replaced file holds %q, expected only zeros", remains)
	}
}

func TestReplacedDirectoryReceivesNoWrite(t *testing.T) {
	locked, _ := createLocked(t)
	testassert.RequireNoError(t, errors.Join(os.RemoveAll(locked.Path), os.Mkdir(locked.Path, directoryMode)))
	if err := locked.SaveTable(EncodedTable{}); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error is %v, expected fs.ErrNotExist", err)
	}
	if entries, _ := os.ReadDir(locked.Path); len(entries) > 0 {
		t.Errorf("the replacement has %v", entries)
	}
}

func TestRenewalIsVerifiedAndDurable(t *testing.T) {
	locked, authority := createLocked(t)
	foreign, _ := createInvitation(t, protocol.RolePeer)
	if locked.RenewCertificate(foreign.Credentials.Certificate) == nil {
		t.Error("a certificate of another archive was accepted")
	}
	renewed, err := authority.Renew(locked.Identity.GetCertificate(), time.Now().Add(48*time.Hour))
	testassert.RequireNoError(t, err)
	testassert.RequireNoError(t, locked.RenewCertificate(renewed))
	reopened, err := Open(locked.Path)
	testassert.RequireNoError(t, err)
	if reopened.Identity.GetCertificate() != renewed || locked.Identity.GetCertificate() != renewed {
		t.Error("the renewed certificate is not both on the disk and in use")
	}
}

func TestConfigAsUsersSaveIt(t *testing.T) {
	locked, _ := createLocked(t)
	readConfig := func(text string) (Config, error) {
		testassert.RequireNoError(t, os.WriteFile(locked.getFilePath(configFileName), []byte("\ufeffversion = 1\r\n\r\n"+text+"\r\n"), fileMode))
		return locked.ReadConfig()
	}
	config, err := readConfig("max_storage = '10 gb'\r\nMAX_UPLOAD = \"8 Mbps\"")
	if expected := (Config{Listen: DefaultListenAddress, MaxStorage: 10e9, MaxUpload: 1e6}); err != nil || config != expected {
		t.Errorf("config is %+v and error is %v, expected %+v", config, err, expected)
	}
	for text, expected := range map[string]string{
		"max_storag = '1GB'": "max_storag", "max_upload = '20 Mb/s'": "ambiguous", "max_upload = 20": "20", "max_storage = -5": "-5",
		"max_storage = 2000": "with a unit", "max_storage = 2.5": "with a unit", "max_upload = 20000": "without a unit",
		"max_storage = '2000'": "with a unit", "max_storage = 10 GB": "'10 GB'", "advertise = ' example.org:7100'": "advertise",
		"listen = '7100'": "listen", "advertise = '0.0.0.0:7100'": "advertise",
	} {
		_, err := readConfig(text)
		testassert.RequireErrorText(t, err, expected)
	}
}

func FuzzParseInvitation(f *testing.F) {
	for _, role := range []protocol.Role{protocol.RolePeer, protocol.RoleReader} {
		invitation, _ := createInvitation(f, role)
		path := filepath.Join(f.TempDir(), "invitation")
		testassert.RequireNoError(f, WriteInvitation(path, invitation))
		text, err := os.ReadFile(path)
		testassert.RequireNoError(f, err)
		text = bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))
		if _, _, err := parseInvitation(text); (err == nil) != (role == protocol.RolePeer) {
			f.Errorf("invitation with role %s gave error %v", role, err)
		}
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		if _, subject, err := parseInvitation(text); err == nil && subject.Role != protocol.RolePeer {
			t.Errorf("accepted credentials of role %s", subject.Role)
		}
	})
}
