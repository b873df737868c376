// Package systemd installs a peer as a system service on Linux, with a hook that hands off before a suspend.
//
// It is no user unit, because only a system unit can be ordered against the network and a suspend.
package systemd

import (
	"bytes"
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"text/template"
	"unicode"
	"unicode/utf8"

	"custody/internal/base/fsutil"
)

const (
	unitDirectory = "/etc/systemd/system"
	peerUnit      = "custody.service"
	peerUnitPath  = unitDirectory + "/" + peerUnit
	sleepUnit     = "custody-sleep.service"
	sleepUnitPath = unitDirectory + "/" + sleepUnit
	hookPath      = "/usr/local/libexec/custody-sleep"
	markerPath    = "/run/custody-suspended"
	// runningSystemPath exists if systemd manages the machine, according to sd_booted(3).
	runningSystemPath = "/run/systemd/system"
)

// installedFile is a symbolic link if it has a linkTarget, and otherwise the template with the last element of its path.
type installedFile struct {
	path       string
	mode       fs.FileMode
	linkTarget string
}

// installedFiles has each link after its target. The links in unitDirectory are those that 'systemctl enable' would create.
var installedFiles = []installedFile{
	{path: hookPath, mode: 0o755},
	{path: peerUnitPath, mode: 0o644},
	{path: sleepUnitPath, mode: 0o644},
	{path: unitDirectory + "/multi-user.target.wants/" + peerUnit, linkTarget: peerUnitPath},
	{path: unitDirectory + "/sleep.target.wants/" + sleepUnit, linkTarget: sleepUnitPath},
	{path: "/etc/NetworkManager/dispatcher.d/pre-down.d/custody-sleep", linkTarget: hookPath},
}

//go:embed files
var templateFiles embed.FS

// Service describes the process that the unit starts. Its paths are absolute.
type Service struct {
	Executable    string
	DataDirectory string
	UserID        int
}

// System is the machine or image that gets the files.
type System struct {
	Root string
	// RunCommand is nil for an image, in which no service manager runs.
	RunCommand func(ctx context.Context, name string, arguments ...string) error
}

// OpenRunningSystem returns this machine, or an error if the process may not manage its services.
func OpenRunningSystem() (System, error) {
	if _, err := os.Stat(runningSystemPath); err != nil {
		return System{}, errors.New("systemd does not manage this machine: have its service manager run 'custody peer', as the volunteer guide describes")
	}
	if os.Geteuid() != 0 {
		return System{}, errors.New("only root may change a system service: repeat the command with sudo")
	}
	return System{Root: "/", RunCommand: runCommand}, nil
}

func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("'%s %s' failed: %w: %s", name, strings.Join(arguments, " "), err, bytes.TrimSpace(output))
	}
	return nil
}

// InstallService writes or replaces every file, starts the peer unless it runs, and returns the paths of the files.
func (s System) InstallService(ctx context.Context, service Service) (paths []string, err error) {
	if err := service.validatePaths(); err != nil {
		return nil, err
	}
	for _, file := range installedFiles {
		if err := s.writeFile(file, service); err != nil {
			return nil, err
		}
		paths = append(paths, filepath.Join(s.Root, file.path))
	}
	// Without lingering, a logout deletes the user's files in /dev/shm, so the peer would take its next start for a reboot.
	return paths, s.runCommands(ctx, []string{"loginctl", "enable-linger", strconv.Itoa(service.UserID)},
		[]string{"systemctl", "daemon-reload"}, []string{"systemctl", "start", peerUnit})
}

// UninstallService stops the peer, which hands off first, and returns the paths of the files that it has removed.
func (s System) UninstallService(ctx context.Context) (paths []string, err error) {
	if _, err := os.Stat(filepath.Join(s.Root, peerUnitPath)); err == nil {
		if err := s.runCommands(ctx, []string{"systemctl", "stop", peerUnit}); err != nil {
			return nil, err
		}
	}
	for _, file := range installedFiles {
		path := filepath.Join(s.Root, file.path)
		if err := os.Remove(path); err == nil {
			paths = append(paths, path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return paths, s.runCommands(ctx, []string{"systemctl", "daemon-reload"})
}

func (s System) runCommands(ctx context.Context, commands ...[]string) error {
	if s.RunCommand == nil {
		return nil
	}
	for _, command := range commands {
		if err := s.RunCommand(ctx, command[0], command[1:]...); err != nil {
			return err
		}
	}
	return nil
}

func (s System) writeFile(file installedFile, service Service) error {
	path := filepath.Join(s.Root, file.path)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if file.linkTarget != "" {
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return os.Symlink(file.linkTarget, path)
	}
	contents, err := renderFile(filepath.Base(path), service, markerPath)
	if err != nil {
		return err
	}
	return fsutil.WriteFile(path, contents, file.mode)
}

func renderFile(name string, service Service, markerPath string) ([]byte, error) {
	parsed, err := template.New(name).Funcs(template.FuncMap{"quote": quoteValue}).ParseFS(templateFiles, "files/"+name)
	if err != nil {
		return nil, err
	}
	var contents bytes.Buffer
	err = parsed.Execute(&contents, struct {
		Service
		HookPath, MarkerPath string
	}{service, hookPath, markerPath})
	return contents.Bytes(), err
}

// quoteValue makes text one word without specifiers, according to systemd.syntax(7) and systemd.unit(5).
func quoteValue(text string) string {
	return `"` + strings.NewReplacer(`\`, `\\`, `"`, `\"`, `%`, `%%`).Replace(text) + `"`
}

// validatePaths refuses what no quoting can express.
func (s Service) validatePaths() error {
	for _, path := range []string{s.Executable, s.DataDirectory} {
		if !utf8.ValidString(path) || strings.ContainsFunc(path, unicode.IsControl) {
			return fmt.Errorf("the path %q has a control character or is not UTF-8, so a unit cannot name it: rename it", path)
		}
	}
	if strings.ContainsAny(s.Executable, `\"'$`) {
		return fmt.Errorf("systemd runs no program with a quote, backslash or dollar sign in its path, as in %q: install custody in /usr/local/bin", s.Executable)
	}
	return nil
}
