package client_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"custody/internal/bench/testbed"
)

// TestMain runs the examples against an archive of real peer processes.
func TestMain(m *testing.M) { checkError(runWithArchive(m)) }

func runWithArchive(m *testing.M) error {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	directory, err := os.MkdirTemp("", "custody-examples-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	config := testbed.Config{
		Binary: filepath.Join(directory, "custody"), Directory: filepath.Join(directory, "archive"),
		PeerCount: 5, GroupCount: 2, WitnessCount: 3,
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", config.Binary, "custody/cmd/custody").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	archive, err := testbed.Create(ctx, config)
	if err != nil {
		return err
	}
	defer archive.Close()
	err = errors.Join(os.Setenv("XDG_CACHE_HOME", directory), os.Setenv("CUSTODY_PROFILE", archive.GetClientProfilePath()), archive.Start(ctx))
	if err == nil {
		m.Run()
	}
	return err
}
