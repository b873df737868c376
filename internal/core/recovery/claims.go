package recovery

import (
	"custody/internal/core/reactor"
	"custody/internal/protocol"
)

func (s *Service) handleClaims(request reactor.Request, message *protocol.ClaimGenerations) {
	reply := s.admitRequest(request, len(message.Claims))
	if reply == nil {
		return
	}
	grants := &protocol.ClaimGrants{HasLostClaims: s.hasLostClaims}
	for _, claim := range message.Claims {
		grants.Codes = append(grants.Codes, s.grantClaim(claim))
	}
	s.runAfterSave(func(err error) {
		if err != nil {
			reply(protocol.NewError(protocol.CodeIneligible, "peer %s cannot save a claim: %v", s.config.Reactor.Self, err))
		} else {
			reply(grants)
		}
	})
}

// grantClaim records a claim, unless its number or a higher one is granted to another, or its caller has missed a generation.
func (s *Service) grantClaim(claim protocol.GenerationClaim) protocol.Code {
	switch granted := s.claims[claim.Group]; {
	case !s.isValidGroup(claim.Group) || claim.Generation <= claim.Replaced || claim.Generation > protocol.MaxGeneration:
		return protocol.CodeInvalid
	case s.checkGeneration(claim.Group, claim.Replaced) != nil || claim.Generation <= granted.Generation && claim != granted:
		return protocol.CodeSuperseded
	case claim != granted:
		s.claims[claim.Group], s.isDirty = claim, true
	}
	return protocol.CodeOK
}

func (s *Service) handleRecoverGroup(request reactor.Request, message *protocol.RecoverGroup) {
	claim := s.claims[message.Group]
	switch refusal := s.checkGeneration(message.Group, claim.Replaced); {
	case message.Generation == 0 || message.Generation > claim.Generation:
		request.Reply(protocol.NewError(protocol.CodeInvalid,
			"peer %s has granted no claim for generation %d of group %d", s.config.Reactor.Self, message.Generation, message.Group))
	case message.Generation < claim.Generation:
		request.Reply(protocol.NewError(protocol.CodeSuperseded, "another recovery has claimed generation %d of group %d", claim.Generation, message.Group))
	case refusal != nil:
		request.Reply(refusal)
	case message.Format.CheckSupport() != nil:
		request.Reply(protocol.ConvertError(message.Format.CheckSupport()))
	case !message.AcceptsLostWrites:
		request.Reply(protocol.NewError(protocol.CodeIneligible,
			"a recovery can lose documents of group %d: pass --accept-lost-writes", message.Group))
	default:
		s.config.Witness.BootstrapGeneration(claim, message, request.Reply)
	}
}
