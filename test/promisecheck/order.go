package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"
)

// maxVisitedStateCount ends a search that finds no order.
const maxVisitedStateCount = 200_000

// orderSearch proposes a linearization. With a hundred concurrent calls on one name, porcupine's own search
// tries too many subsets of the reads. This one orders each read as soon as it is legal, and so backtracks only over writes.
type orderSearch struct {
	steps   []porcupine.Operation // Sorted by Call.
	order   []int
	visited map[string]bool
}

// narrowIntervals shrinks each interval to one point, in a proposed order. If it finds none, it returns steps.
// Smaller intervals permit fewer orders, so a wrong proposal cannot make porcupine accept an illegal history.
func narrowIntervals(steps []porcupine.Operation) []porcupine.Operation {
	slices.SortFunc(steps, func(first, second porcupine.Operation) int { return cmp.Compare(first.Call, second.Call) })
	search := orderSearch{steps: steps, visited: map[string]bool{}}
	if !search.extendOrder(modelState{}, nil, 0) {
		return steps
	}
	narrowed, point := slices.Clone(steps), int64(math.MinInt64)
	for _, index := range search.order {
		point = min(max(point+1, steps[index].Call), steps[index].Return)
		narrowed[index].Call, narrowed[index].Return = point, point
	}
	return narrowed
}

// admitCalls adds the steps from next on that were called before any unordered step returned, and sorts by Return.
func (s *orderSearch) admitCalls(candidates []int, next int) ([]int, int) {
	firstReturn := int64(math.MaxInt64)
	for _, index := range candidates {
		firstReturn = min(firstReturn, s.steps[index].Return)
	}
	for ; next < len(s.steps) && s.steps[next].Call <= firstReturn; next++ {
		candidates, firstReturn = append(candidates, next), min(firstReturn, s.steps[next].Return)
	}
	slices.SortFunc(candidates, func(first, second int) int { return cmp.Compare(s.steps[first].Return, s.steps[second].Return) })
	return candidates, next
}

func (s *orderSearch) getStep(index int) modelStep { return s.steps[index].Input.(modelStep) }

// extendOrder orders the candidates and the steps from next on. It leaves s.order unchanged if it fails.
func (s *orderSearch) extendOrder(state modelState, candidates []int, next int) bool {
	initialLength := len(s.order)
	for {
		candidates, next = s.admitCalls(candidates, next)
		position := slices.IndexFunc(candidates, func(index int) bool { return isNeutral(state, s.getStep(index)) })
		if position < 0 {
			break
		}
		state = findSuccessors(state, s.getStep(candidates[position]))[0].(modelState)
		s.order, candidates = append(s.order, candidates[position]), slices.Delete(candidates, position, position+1)
	}
	if len(candidates) == 0 || s.tryEachCandidate(state, candidates, next) {
		return true
	}
	s.order = s.order[:initialLength]
	return false
}

// tryEachCandidate first tries the orders that use up no open write.
func (s *orderSearch) tryEachCandidate(state modelState, candidates []int, next int) bool {
	key := fmt.Sprint(state.register, state.openWrites, candidates, next)
	if s.visited[key] || len(s.visited) == maxVisitedStateCount {
		return false
	}
	s.visited[key] = true
	for _, usesOpenWrite := range []bool{false, true} {
		for position, index := range candidates {
			step := s.getStep(index)
			// Of interchangeable steps, the one that returns first is always the best choice.
			isDominated := func(earlier int) bool { return step.isInterchangeable(s.getStep(earlier).operation) }
			if _, isLegal := state.applyAnswer(step); isLegal == usesOpenWrite || slices.ContainsFunc(candidates[:position], isDominated) {
				continue
			}
			for _, successor := range findSuccessors(state, step) {
				s.order = append(s.order, index)
				if s.extendOrder(successor.(modelState), slices.Delete(slices.Clone(candidates), position, position+1), next) {
					return true
				}
				s.order = s.order[:len(s.order)-1]
			}
		}
	}
	return false
}

// isNeutral reports whether step is legal in state, and makes no other step illegal.
func isNeutral(state modelState, step modelStep) bool {
	if step.Outcome == outcomeUnknown {
		return true
	}
	next, isLegal := state.applyAnswer(step)
	return isLegal && next.exists == state.exists && next.version == state.version
}
