package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestKernelStateTellsWhetherTheNetworkIsTheLimit(t *testing.T) {
	for name, testCase := range map[string]struct {
		info     unix.TCPInfo
		expected bool
	}{
		"wide area with large packets": {unix.TCPInfo{Min_rtt: 40_000, Unacked: 1, Snd_mss: 60_000, Snd_wnd: 65_000}, true},
		"wide area, closed window":     {unix.TCPInfo{Min_rtt: 40_000, Notsent_bytes: 9000, Snd_mss: 1448}, false},
		"short path, open window":      {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448, Snd_wnd: 65_000}, true},
		"short path, window unknown":   {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448}, true},
		"short path, full window":      {unix.TCPInfo{Min_rtt: 100, Notsent_bytes: 9000, Unacked: 9, Snd_mss: 1448, Snd_wnd: 13_100}, false},
		"delayed acknowledgement":      {unix.TCPInfo{Min_rtt: 100, Unacked: 1, Snd_mss: 1448, Snd_wnd: 65_000}, false},
	} {
		if actual := isNetworkLimited(&testCase.info); actual != testCase.expected {
			t.Errorf("%s: isNetworkLimited is %t, expected %t", name, actual, testCase.expected)
		}
	}
}
