// Command custody runs a peer of an archive, and is the client of its researchers and administrators.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"custody/internal/cli"
)

func main() {
	ctx, restoreSignals := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. The second has its default effect and ends the process.
	context.AfterFunc(ctx, restoreSignals)
	if !signal.Ignored(syscall.SIGHUP) {
		// A closing terminal may send several, so none ends the process.
		ctx, _ = signal.NotifyContext(ctx, syscall.SIGHUP)
	}
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
