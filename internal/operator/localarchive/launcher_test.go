//go:build unix

package localarchive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

const behaviorVariable = "LOCALARCHIVE_TEST_BEHAVIOR"

// TestMain lets the test binary act as a peer, or as a launcher of one.
func TestMain(m *testing.M) {
	behavior := os.Getenv(behaviorVariable)
	if behavior == "" {
		os.Exit(m.Run())
	}
	ExitWithLauncher()
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	switch behavior {
	case "fail":
		fmt.Fprintln(os.Stderr, "port is already in use")
		os.Exit(1)
	case "ignore-sigterm":
		signal.Ignore(syscall.SIGTERM)
	case "connect":
		connection, err := net.Dial("tcp", os.Getenv("LOCALARCHIVE_TEST_ADDRESS"))
		if err != nil {
			panic(err)
		}
		defer connection.Close()
	case "launch":
		if err := addTestPeer(NewLauncher(Config{Binary: os.Args[0]}), os.Args[3], "connect").Start(context.Background()); err != nil {
			panic(err)
		}
	}
	fmt.Println("ready")
	<-signals
}

func addTestPeer(launcher *Launcher, directory, behavior string) *Peer {
	return launcher.AddPeer(PeerSpec{
		DataDirectory: directory,
		LogPath:       filepath.Join(directory, behavior+".log"),
		Environment:   []string{behaviorVariable + "=" + behavior},
	})
}

func newTestLauncher(t *testing.T) *Launcher {
	launcher := NewLauncher(Config{Binary: os.Args[0]})
	t.Cleanup(launcher.KillAll)
	return launcher
}

func TestStartAllAndStopAll(t *testing.T) {
	launcher := newTestLauncher(t)
	for range 3 {
		addTestPeer(launcher, t.TempDir(), "serve")
	}
	if err := launcher.StartAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	peer := launcher.GetPeers()[0]
	firstID := peer.GetProcessID()
	if err := peer.Start(t.Context()); err == nil {
		t.Error("Start of a running peer succeeded")
	}
	if err := peer.Restart(t.Context()); err != nil || peer.GetProcessID() == firstID {
		t.Fatalf("Restart = %v with process %d, expected a process other than %d", err, peer.GetProcessID(), firstID)
	}
	if err := launcher.StopAll(t.Context()); err != nil {
		t.Fatal(err)
	}
	for index, peer := range launcher.GetPeers() {
		if peer.IsRunning() {
			t.Errorf("peer %d runs after StopAll", index)
		}
	}
}

func TestStartIgnoresReadyLineOfEarlierProcess(t *testing.T) {
	peer := addTestPeer(newTestLauncher(t), t.TempDir(), "serve")
	if err := peer.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	peer.Kill()
	peer.Environment = []string{behaviorVariable + "=fail"}
	if err := peer.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "port is already in use") {
		t.Fatalf("Start = %v, expected an error that quotes the log", err)
	}
	if _, found := errors.AsType[*exec.ExitError](peer.Wait(t.Context())); !found {
		t.Error("Wait did not return the exit status")
	}
}

func TestStopKillsPeerWhenContextEnds(t *testing.T) {
	peer := addTestPeer(newTestLauncher(t), t.TempDir(), "ignore-sigterm")
	if err := peer.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := peer.Stop(ctx); !errors.Is(err, context.Canceled) || peer.IsRunning() {
		t.Fatalf("Stop = %v with IsRunning = %t, expected context.Canceled and no process", err, peer.IsRunning())
	}
}

func TestPeerExitsWhenLauncherIsKilled(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	t.Setenv("LOCALARCHIVE_TEST_ADDRESS", listener.Addr().String())
	innerLauncher := addTestPeer(newTestLauncher(t), t.TempDir(), "launch")
	if err := innerLauncher.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	connection, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	innerLauncher.Kill()
	// The connection closes only when the inner launcher's peer exits.
	if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("Read = %v, expected io.EOF", err)
	}
}
