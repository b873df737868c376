package protocol

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
)

const (
	storedFixturePath  = "testdata/structs_v1.json"
	baseFixturePath    = "testdata/structs_c229af4.json"
	currentFixturePath = "testdata/structs_v2.json"
)

var updatesFixtures = flag.Bool("update-fixtures", false, "rewrite "+currentFixturePath+" from the current structs")

// structFixture is an encoded struct whose fields all differ, and the values that it must decode to.
type structFixture struct {
	Encoded []byte `json:"encoded"`
	Fields  string `json:"fields"` // The result of listFields, separated by spaces.
}

// createEncodedStructs returns a zero value of each type that is a whole message or disk record.
func createEncodedStructs() []Message {
	return append(CreateEmptyMessages(), &Envelope{}, &LogEntry{}, &LedgerSnapshot{}, &WitnessRecord{}, &DirectorySnapshot{}, &SavedGenerations{}, &Order{})
}

// fillFields sets the fields of value from a counter.
func fillFields(value reflect.Value, counter *uint8) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).Tag.Get("msg") != "-" { // No encoding has such a field.
				fillFields(value.Field(index), counter)
			}
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillFields(value.Index(0), counter)
	case reflect.Array:
		fillFields(value.Index(0), counter)
	case reflect.Interface:
		value.Set(reflect.ValueOf(&Abort{Transfer: 1}))
	case reflect.Bool:
		*counter++
		value.SetBool(*counter%2 == 1 || value.Type() == reflect.TypeFor[AlwaysTrue]())
	case reflect.String:
		*counter++
		value.SetString(fmt.Sprint(*counter))
	default:
		*counter++
		value.Set(reflect.ValueOf(*counter).Convert(value.Type()))
	}
}

// listFields returns PATH=VALUE for each field of value, and for the first element of a list.
func listFields(value reflect.Value, path string) (fields []string) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for index := range value.NumField() {
			fields = append(fields, listFields(value.Field(index), path+"."+value.Type().Field(index).Name)...)
		}
		return fields
	case kind == reflect.Interface || kind == reflect.Pointer:
		return listFields(value.Elem(), path)
	case kind == reflect.Array || kind == reflect.Slice && value.Len() > 0:
		return listFields(value.Index(0), path)
	case value.CanInt() || value.CanUint():
		return []string{fmt.Sprintf("%s=%d", path, value.Interface())}
	default:
		return []string{fmt.Sprintf("%s=%v", path, value)}
	}
}

// getEncodedForm includes the kind of a registered message.
func getEncodedForm(value Message) Message {
	if _, isRegistered := registrationsByType[reflect.TypeOf(value)]; isRegistered {
		return &Payload{Message: value}
	}
	return value
}

func readFixtures(t *testing.T, path string) map[string]structFixture {
	t.Helper()
	fixtures := map[string]structFixture{}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &fixtures)
	}
	if err != nil {
		t.Fatal(err)
	}
	return fixtures
}

// expectFixturesDecode returns the names of the fixtures in the file at path.
func expectFixturesDecode(t *testing.T, path string) (names []string) {
	t.Helper()
	fixtures := readFixtures(t, path)
	for _, value := range createEncodedStructs() {
		name, form := getFixtureName(value), getEncodedForm(value)
		fixture, exists := fixtures[name]
		if !exists {
			continue
		}
		names = append(names, name)
		if err := Decode(fixture.Encoded, form); err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if payload, isPayload := form.(*Payload); isPayload {
			value = payload.Message
		}
		actual := listFields(reflect.ValueOf(value), "")
		isLost := func(expected string) bool { return !slices.Contains(actual, expected) }
		if getFixtureName(value) != name || slices.ContainsFunc(strings.Fields(fixture.Fields), isLost) {
			t.Errorf("%s decodes to %T with the fields %v, expected %s", name, value, actual, fixture.Fields)
		}
	}
	if len(names) != len(fixtures) {
		t.Errorf("%s has %d fixtures, but only the structs %v exist", path, len(fixtures), names)
	}
	return names
}

func TestStoredVersion1StructsDecodeToTheSameFields(t *testing.T) {
	expectFixturesDecode(t, storedFixturePath)
}

// The fixtures of version 1 lack the fields that were appended later. -update-fixtures does not rewrite this file either.
func TestAppendedFieldsOfStoredStructsKeepTheirOrder(t *testing.T) {
	expectFixturesDecode(t, "testdata/stored_structs.json")
}

// These fixtures are the shorter encodings that peers of release c229af4 send. -update-fixtures does not rewrite them.
func TestReleasedStructsDecodeToTheSameFields(t *testing.T) {
	expectFixturesDecode(t, baseFixturePath)
}

func TestOnlyMessagesThatHaveGrownSinceTheReleaseBeforeTheBaseAreRefused(t *testing.T) {
	base, obsolete := readFixtures(t, baseFixturePath), readFixtures(t, "testdata/structs_71a83a0.json")
	decodeFrame := func(fixture structFixture) Message {
		var payload Payload
		if err := DecodeFrame(fixture.Encoded, &payload); err != nil {
			t.Fatal(err)
		}
		return payload.Message
	}
	refusedCount := 0
	for _, message := range CreateEmptyMessages() {
		name := GetMessageName(message)
		if fixture, exists := base[name]; exists && decodeFrame(fixture) == errObsoleteRelease {
			t.Errorf("%s of c229af4 is refused", name)
		}
		if _, hasGrown := baseFieldCounts[reflect.TypeOf(message).Elem()]; hasGrown {
			refusedCount++
			if err := Authorize(Caller{Role: RolePeer}, decodeFrame(obsolete[name])); err != errObsoleteRelease {
				t.Errorf("%s of 71a83a0 gets the error %v, expected a request to upgrade", name, err)
			}
		}
	}
	if refusedCount != len(baseFieldCounts) {
		t.Errorf("%d of the %d types of baseFieldCounts are messages", refusedCount, len(baseFieldCounts))
	}
}

func TestCurrentStructsDecodeToTheSameFields(t *testing.T) {
	if *updatesFixtures {
		writeCurrentFixtures(t)
	}
	names := expectFixturesDecode(t, currentFixturePath)
	for _, value := range createEncodedStructs() {
		if name := getFixtureName(value); !slices.Contains(names, name) {
			t.Errorf("%s has no fixture for %s: run the test with -update-fixtures", currentFixturePath, name)
		}
	}
}

func writeCurrentFixtures(t *testing.T) {
	fixtures := map[string]structFixture{}
	for _, value := range createEncodedStructs() {
		fillFields(reflect.ValueOf(value).Elem(), new(uint8))
		fixtures[getFixtureName(value)] = structFixture{
			Encoded: Encode(getEncodedForm(value)), Fields: strings.Join(listFields(reflect.ValueOf(value), ""), " "),
		}
	}
	text, err := json.MarshalIndent(fixtures, "", "  ")
	if err == nil {
		err = os.WriteFile(currentFixturePath, append(text, '\n'), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func expectConsecutiveValues[Enum ~uint8](t *testing.T, first Enum, values ...Enum) {
	t.Helper()
	for index, value := range values {
		if expected := first + Enum(index); value != expected {
			t.Errorf("%T at index %d has the value %d, expected %d", value, index, value, expected)
		}
	}
}

func TestVersion1EnumsKeepTheirValues(t *testing.T) {
	expectConsecutiveValues(t, 0, CodeOK, CodeInternal, CodeInvalid, CodeDenied, CodeNotFound, CodePreconditionFailed, CodeNoMajority,
		CodeNotWitness, CodeUnreachable, CodeHolderUnreachable, CodeOverloaded, CodeIneligible, CodeNoReceiver, CodeSuperseded,
		CodeOutcomeUnknown, CodeMissing, CodeCorrupt, CodeUnrecovered, CodeNotHolder, CodeAlreadyApplied)
	expectConsecutiveValues(t, 0, CopyStatusUnknown, CopyStatusPending, CopyStatusCurrent, CopyStatusLeaving, CopyStatusObsolete)
	expectConsecutiveValues(t, 0, PurposeRotation, PurposeEvacuation, PurposeStore, PurposeBacklog)
	expectConsecutiveValues(t, 0, ConditionNone, ConditionVersion)
	expectConsecutiveValues(t, 0, PeerActive, PeerDanger, PeerLeaving, PeerLeft)
	expectConsecutiveValues(t, 1, OrderSettings, OrderAlert, OrderClearAlert, OrderDrain, OrderRevoke)
	if roles := []Role{RolePeer, RoleReader, RoleWriter, RoleAdministrator}; !slices.Equal(roles, []Role{1, 2, 4, 8}) {
		t.Errorf("the roles have the values %d, expected 1, 2, 4 and 8", roles)
	}
}

// getFixtureName returns the name that a type had when its fixtures were written.
func getFixtureName(value Message) string {
	if _, isRenamed := value.(*GroupConfig); isRenamed {
		return "Route"
	}
	return GetMessageName(value)
}
