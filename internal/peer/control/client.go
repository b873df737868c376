package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
)

// ErrNotRunning is returned by GetReport if no peer listens in the data directory.
var ErrNotRunning = errors.New("the peer is not running")

// GetReport asks the peer that runs on a data directory.
func GetReport(ctx context.Context, directory string, request Request) (*Report, error) {
	conn, err := useSocketPath(findSocketDirectory(directory), func(path string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", path)
		if err != nil && ctx.Err() == nil && !errors.Is(err, os.ErrPermission) && !os.IsTimeout(err) {
			return nil, ErrNotRunning
		}
		return conn, err
	})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	var response responseFrame
	if err = json.NewEncoder(conn).Encode(requestFrame{formatVersion, request}); err == nil {
		err = json.NewDecoder(conn).Decode(&response)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return nil, fmt.Errorf("the peer does not respond: %w", ctx.Err())
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrNotRunning, err)
	case response.Error != "":
		return nil, errors.New(response.Error)
	}
	return &response.Report, nil
}
