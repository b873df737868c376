package systemd

import (
	"context"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"custody/test/testassert"
)

var testService = Service{Executable: "/opt/100% custody/custody", DataDirectory: `/home/o'neil/a "b" \c %h $HOME`, UserID: 1000}

func listFiles(t *testing.T, root string) (paths []string) {
	testassert.RequireNoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestUninstallReversesARepeatedInstall(t *testing.T) {
	var commands []string
	system := System{Root: t.TempDir(), RunCommand: func(_ context.Context, name string, arguments ...string) error {
		commands = append(commands, name+" "+strings.Join(arguments, " "))
		return nil
	}}
	expectCommands := func(expected ...string) {
		t.Helper()
		if !slices.Equal(commands, expected) {
			t.Errorf("the commands are %q, expected %q", commands, expected)
		}
		commands = nil
	}
	for range 2 {
		paths := testassert.RequireValue(system.InstallService(t.Context(), testService))
		if actual := listFiles(t, system.Root); !slices.Equal(slices.Sorted(slices.Values(actual)), slices.Sorted(slices.Values(paths))) {
			t.Errorf("the files are %q, expected %q", actual, paths)
		}
		expectCommands("loginctl enable-linger 1000", "systemctl daemon-reload", "systemctl start custody.service")
	}
	testassert.RequireValue(system.UninstallService(t.Context()))
	expectCommands("systemctl stop custody.service", "systemctl daemon-reload")
	if remaining := listFiles(t, system.Root); len(remaining) > 0 {
		t.Errorf("the files %q remain, expected none", remaining)
	}
	testassert.RequireValue(system.UninstallService(t.Context()))
	expectCommands("systemctl daemon-reload")
}

func TestPathsThatAUnitCannotExpressAreRefused(t *testing.T) {
	for _, service := range []Service{
		{Executable: "/bin/custody", DataDirectory: "/data\nUser=root"},
		{Executable: "/bin/custody", DataDirectory: "/data\xff"},
		{Executable: "/$HOME/custody", DataDirectory: "/data"},
	} {
		system := System{Root: t.TempDir()}
		if _, err := system.InstallService(t.Context(), service); err == nil || len(listFiles(t, system.Root)) > 0 {
			t.Errorf("%+v was installed, expected a refusal without a file", service)
		}
	}
}

// At the level debug, systemd-analyze prints each unit as it has parsed it.
func TestSystemdParsesTheUnitsAsIntended(t *testing.T) {
	analyzer, err := exec.LookPath("systemd-analyze")
	if err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	system := System{Root: t.TempDir()}
	testassert.RequireValue(system.InstallService(t.Context(), testService))
	testassert.RequireNoError(t, os.MkdirAll(filepath.Dir(system.Root+testService.Executable), 0o755))
	testassert.RequireNoError(t, os.WriteFile(system.Root+testService.Executable, []byte("#!/bin/sh\n"), 0o755))
	testassert.RequireNoError(t, os.WriteFile(system.Root+unitDirectory+"/sysinit.target", []byte("[Unit]\n"), 0o644))
	verifyUnits := func(level string) string {
		command := exec.CommandContext(t.Context(), analyzer, "verify", "--root", system.Root, "--man=no", peerUnit, sleepUnit)
		command.Env = append(os.Environ(), "SYSTEMD_LOG_LEVEL="+level)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("systemd-analyze verify: %v: %s", err, output)
		}
		return string(output)
	}
	if warnings := verifyUnits("warning"); warnings != "" {
		t.Errorf("systemd-analyze verify warns: %s", warnings)
	}
	parsed := verifyUnits("debug")
	for _, expected := range []string{
		"Environment: CUSTODY_DATA_DIR=" + testService.DataDirectory + "\n", "RequiresMountsFor: " + testService.DataDirectory + " (",
		testService.Executable, "User: 1000", "After: network-online.target", "Before: sleep.target", "StopWhenUnneeded: yes",
	} {
		if !strings.Contains(parsed, expected) {
			t.Errorf("the parsed units lack %q:\n%s", expected, parsed)
		}
	}
}

// The hook runs beside scripts that stand in for systemctl, busctl and timeout, and that record the changing calls.
func TestSleepHookRestartsOnlyAPeerThatItHasStopped(t *testing.T) {
	const stop, kill, start = "stop custody.service\n", "kill custody.service\n", "start --no-block custody.service\n"
	for name, testCase := range map[string]struct {
		arguments     []string
		state         string
		isSuspending  string
		timeoutStatus string
		expected      string
	}{
		"running peer":             {[]string{"suspend"}, "active", "true", "0", stop + start},
		"handoffs take too long":   {[]string{"suspend"}, "active", "true", "124", stop + kill + stop + start},
		"stopped peer":             {[]string{"suspend"}, "inactive", "true", "0", ""},
		"peer that is stopping":    {[]string{"suspend"}, "deactivating", "true", "0", stop},
		"network before a suspend": {[]string{"wlan0", "pre-down"}, "active", "true", "0", stop + start},
		"change of the network":    {[]string{"wlan0", "pre-down"}, "active", "false", "0", ""},
		"end of a VPN":             {[]string{"tun0", "vpn-pre-down"}, "active", "false", "0", ""},
	} {
		directory := t.TempDir()
		callsPath := filepath.Join(directory, "calls")
		testassert.RequireNoError(t, os.WriteFile(callsPath, nil, 0o600))
		for program, script := range map[string]string{
			"hook":      string(testassert.RequireValue(renderFile(filepath.Base(hookPath), testService, filepath.Join(directory, "marker")))),
			"systemctl": `if [ "$1" = is-active ]; then echo ` + testCase.state + `; else echo "$*" >>"$CALLS"; fi`,
			"busctl":    "echo b " + testCase.isSuspending,
			"timeout":   `shift; "$@"; exit ` + testCase.timeoutStatus,
		} {
			testassert.RequireNoError(t, os.WriteFile(filepath.Join(directory, program), []byte("#!/bin/sh\n"+script), 0o700))
		}
		for _, arguments := range [][]string{testCase.arguments, {"resume"}, {"resume"}} {
			command := exec.CommandContext(t.Context(), filepath.Join(directory, "hook"), arguments...)
			command.Env = []string{"PATH=" + directory + ":" + os.Getenv("PATH"), "CALLS=" + callsPath}
			if output, err := command.CombinedOutput(); err != nil || len(output) > 0 {
				t.Errorf("%s: the hook printed %q for %q (error: %v), expected nothing", name, output, arguments, err)
			}
		}
		if actual := string(testassert.RequireValue(os.ReadFile(callsPath))); actual != testCase.expected {
			t.Errorf("%s: the calls are %q, expected %q", name, actual, testCase.expected)
		}
	}
}
