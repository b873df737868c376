//go:build !linux

package peer

// setTimerSlack does nothing, because only Linux has that setting.
func setTimerSlack() {}
