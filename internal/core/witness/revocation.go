package witness

import "custody/internal/core/multiraft"

// SuspendReplicas ends the leaderships of a revoked peer, and returns the host of its replicas.
func (s *Service) SuspendReplicas() *multiraft.Host {
	s.host.ResignLeaderships()
	return s.host
}
