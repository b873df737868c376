package recoverystate

import (
	"reflect"
	"slices"
	"testing"

	"custody/internal/protocol"
)

// A group in generation 0 calls every other method on a nil State, so a new one must accept that too.
func TestNilStateAcceptsEveryQuery(t *testing.T) {
	needingState := []string{
		"BeginRecovery", "MarkUncommitted", "AddUnconfirmedRecord", "WithholdVersions", "CloseGroup", "AwaitWitnesses",
		"ApplyCommand", "CheckCommand", "CreateMergePages", "ReadSnapshot", "WriteSnapshot",
	}
	state := reflect.ValueOf((*State)(nil))
	for index := range state.NumMethod() {
		name, method := state.Type().Method(index).Name, state.Method(index)
		if slices.Contains(needingState, name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			var arguments []reflect.Value
			for parameter := range method.Type().Ins() {
				if parameter.Kind() == reflect.Pointer {
					arguments = append(arguments, reflect.New(parameter.Elem()))
				} else {
					arguments = append(arguments, reflect.Zero(parameter))
				}
			}
			for _, result := range method.Call(arguments) {
				if refusal, _ := result.Interface().(*protocol.Error); refusal != nil || result.Kind() == reflect.Bool && result.Bool() {
					t.Errorf("the result is %v, expected that of a group that was never rebuilt", result)
				}
			}
		})
	}
}
