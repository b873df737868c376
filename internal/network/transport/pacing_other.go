//go:build !linux

package transport

// setMaxPacingRate reports false, because only Linux paces a socket.
func (s *socket) setMaxPacingRate(int64) bool { return false }

func (s *socket) getDelivery() (delivery Delivery, isKnown bool) { return Delivery{}, false }

func (s *socket) getReceivedByteCount() int64 { return 0 }

func (s *socket) waitUntilSent() {}
