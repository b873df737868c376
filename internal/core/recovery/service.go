package recovery

import (
	"cmp"
	"maps"
	"slices"

	"custody/internal/core/directory"
	"custody/internal/core/holder"
	"custody/internal/core/reactor"
	"custody/internal/core/routing"
	"custody/internal/core/witness"
	"custody/internal/protocol"
)

// maxWaitingRequestCount bounds the requests that wait for the disk.
const maxWaitingRequestCount = 64

// Disk is a Service's only access to the disk. No method may block. Each callback runs exactly once, as its own event.
type Disk interface {
	// SaveGenerations durably replaces the saved claims and fences. One call runs at a time.
	SaveGenerations(saved *protocol.SavedGenerations, done func(error))
	// ListCopies passes the first limit copies that follow after to done, ordered by object ID and then by transfer.
	ListCopies(after protocol.CopyRef, limit int, done func([]protocol.ListedCopy, error))
}

// ServiceConfig holds the dependencies of a Service.
type ServiceConfig struct {
	Reactor *reactor.Reactor
	Table   *directory.Table
	Router  *routing.Router
	Holder  *holder.Holder
	Witness *witness.Service
	Disk    Disk
}

// Service answers a Run's requests on one peer. It confirms a claim or a fence only once that is durable.
type Service struct {
	config        ServiceConfig
	claims        map[protocol.GroupID]protocol.GenerationClaim
	fences        map[protocol.GroupID]protocol.GroupConfig
	hasLostClaims bool

	isDirty             bool // No running or finished save has all claims and fences.
	isSaving            bool
	saveWaiters         []func(error)
	waitingRequestCount int
}

// StartService restores the saved claims and fences, and starts to answer requests.
func StartService(config ServiceConfig, saved protocol.SavedGenerations) {
	s := &Service{
		config: config, hasLostClaims: saved.HasLostClaims,
		claims: map[protocol.GroupID]protocol.GenerationClaim{}, fences: map[protocol.GroupID]protocol.GroupConfig{},
	}
	for _, claim := range saved.Claims {
		s.claims[claim.Group] = claim
	}
	for _, route := range saved.Fences {
		s.fences[route.Group] = route
		config.Table.Routes.MergeGroupConfig(route)
	}
	s.importDirectory()
	s.watchReplicas()
	config.Witness.ObserveLeaderships(s.startResumer)
	reactor.Handle(config.Reactor, s.handlePoll)
	reactor.Handle(config.Reactor, s.handleClaims)
	reactor.Handle(config.Reactor, s.handleRecoverGroup)
	reactor.Handle(config.Reactor, s.handleListCopies)
}

// importDirectory saves the claims and generations that only the directory file has. Repeating it after a crash changes nothing.
func (s *Service) importDirectory() {
	table := s.config.Table
	for _, claim := range table.GetLegacyClaims() {
		if claim.Generation > s.claims[claim.Group].Generation {
			s.claims[claim.Group], s.isDirty = claim, true
		}
	}
	for _, group := range table.GetArchive().ListGroupIDs() {
		s.addFence(table.Routes.GetGroupConfig(group))
	}
	s.runAfterSave(func(error) {})
}

func (s *Service) addFence(route protocol.GroupConfig) {
	if route.Position.GetGeneration() > s.fences[route.Group].Position.GetGeneration() {
		s.fences[route.Group], s.isDirty = route, true
	}
}

// runAfterSave runs done once the present claims and fences are durable, which may be at once, or their save has failed.
func (s *Service) runAfterSave(done func(error)) {
	s.saveWaiters = append(s.saveWaiters, done)
	s.startSave()
}

func (s *Service) startSave() {
	if s.isSaving || len(s.saveWaiters) == 0 {
		return
	}
	waiters, isDirty := s.saveWaiters, s.isDirty
	s.saveWaiters, s.isDirty, s.isSaving = nil, false, true
	finishSave := func(err error) {
		s.isSaving = false
		if err != nil {
			s.config.Reactor.Logger.Error("saving the claims and fences of recoveries failed", "error", err)
			s.isDirty = true
		}
		for _, done := range waiters {
			done(err)
		}
		s.startSave()
	}
	if !isDirty {
		finishSave(nil)
		return
	}
	s.config.Disk.SaveGenerations(&protocol.SavedGenerations{
		Claims:        slices.SortedFunc(maps.Values(s.claims), func(left, right protocol.GenerationClaim) int { return cmp.Compare(left.Group, right.Group) }),
		Fences:        slices.SortedFunc(maps.Values(s.fences), func(left, right protocol.GroupConfig) int { return cmp.Compare(left.Group, right.Group) }),
		HasLostClaims: s.hasLostClaims,
	}, finishSave)
}

// admitRequest returns the function that answers a request about groupCount groups, or refuses the request and returns nil.
func (s *Service) admitRequest(request reactor.Request, groupCount int) (reply func(protocol.Message)) {
	switch {
	case groupCount > protocol.MaxRecoveryGroupCount:
		request.Reply(protocol.NewError(protocol.CodeInvalid, "request names %d groups, expected at most %d", groupCount, protocol.MaxRecoveryGroupCount))
		return nil
	case s.waitingRequestCount == maxWaitingRequestCount:
		request.Reply(protocol.NewError(protocol.CodeOverloaded, "peer %s is serving its limit of %d slow requests", s.config.Reactor.Self, maxWaitingRequestCount))
		return nil
	}
	s.waitingRequestCount++
	return func(message protocol.Message) {
		s.waitingRequestCount--
		request.Reply(message)
	}
}

func (s *Service) handlePoll(request reactor.Request, query *protocol.PollGroups) {
	reply := s.admitRequest(request, len(query.Groups))
	if reply == nil {
		return
	}
	states := &protocol.GroupStates{SupportedFormat: s.config.Table.Peers.GetSupportedFormat(s.config.Reactor.Self)}
	for _, group := range query.Groups {
		if state := s.config.Witness.GetReplicaState(group); state.Replica != 0 {
			states.Replicas = append(states.Replicas, *state)
		}
		if claim, isGranted := s.claims[group]; isGranted {
			states.Claims = append(states.Claims, claim)
		}
	}
	reply(states)
}

// checkGeneration returns an error with CodeSuperseded if the known route of a group is from a generation after expected.
func (s *Service) checkGeneration(group protocol.GroupID, expected protocol.Generation) *protocol.Error {
	if known := s.config.Table.Routes.GetGroupConfig(group).Position.GetGeneration(); known > expected {
		return protocol.NewError(protocol.CodeSuperseded, "another recovery has started generation %d of group %d, expected at most %d", known, group, expected)
	}
	return nil
}

func (s *Service) isValidGroup(group protocol.GroupID) bool {
	return int64(group) < int64(s.config.Table.GetArchive().GroupCount)
}
