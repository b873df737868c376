package breakpoint

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// The steps, in the order of a handoff. A store has those of the leader and the receiver.
const (
	SenderPrepares        Step = "call PrepareHandoff"
	LeaderProposesStore   Step = "propose PrepareStore"
	LeaderReportsPrepared Step = "report Prepared"
	SenderStreams         Step = "stream"
	ReceiverWritesKeys    Step = "write keys"
	ReceiverCommits       Step = "call Commit"
	LeaderProposesCommit  Step = "propose Commit"
	LeaderProposesDelete  Step = "propose Delete"
	LeaderReportsOutcome  Step = "report Outcome"
	ReceiverReplies       Step = "reply"
	HolderWipes           Step = "wipe"
)

// The steps of a derivation, before those of the receiver.
const (
	EncoderReserves Step = "reserve" // The peer's event loop continues.
	EncoderComputes Step = "compute"
)

// These steps stop no peer. While one is armed, it fails on every peer with ErrDisk.
const (
	HolderReadsCopy      Step = "read copy"
	HolderChecksPresence Step = "check presence"
)

// SourceServesColumns stops no peer. While it is armed, every peer refuses each request for columns as overloaded.
const SourceServesColumns Step = "serve columns"

// These steps stop no peer. While one is armed, peers compute wrong bytes that pass the checks of their disks.
const (
	// SourceEncryptsColumn affects only the process for which it is armed.
	SourceEncryptsColumn Step = "encrypt column"
	EncoderSelectsRow    Step = "select row"
)

// insertion is a statement to run on entry to a function.
type insertion struct {
	packagePath, function, statement string
}

var insertions = []insertion{
	{"internal/core/routing", "Call", `breakpoint.ReachMessage("call", body)`},
	{"internal/core/witness", "ProposeCommand", `breakpoint.ReachMessage("propose", command)`},
	{"internal/core/multiraft", "handleApplied", `if applied.reply != nil { breakpoint.ReachMessage("report", applied.reply) }`},
	{"internal/core/holder", "streamHandoff", `breakpoint.Reach(breakpoint.SenderStreams)`},
	{"internal/core/holder", "computeWindow", `breakpoint.Reach(breakpoint.EncoderComputes)`},
	{"internal/core/holder", "writeKeysAndCommit", `breakpoint.Reach(breakpoint.ReceiverWritesKeys)`},
	{"internal/core/holder", "finishCommit", `breakpoint.Reach(breakpoint.ReceiverReplies)`},
	{"internal/core/holder", "wipeCopies", `if len(copies) > 0 { breakpoint.Reach(breakpoint.HolderWipes) }`},
	{"internal/storage/blobstore", "CreateInterleavedBatch", `breakpoint.Reach(breakpoint.EncoderReserves)`},
	{"internal/storage/blobstore", "fillBuffer", `if breakpoint.IsArmed(breakpoint.HolderReadsCopy) { return classifyReadError(breakpoint.ErrDisk) }`},
	{"internal/storage/blobstore", "checkPresence", `if breakpoint.IsArmed(breakpoint.HolderChecksPresence) { return classifyReadError(breakpoint.ErrDisk) }`},
	{"internal/core/holder", "ServeColumns", `if breakpoint.IsArmed(breakpoint.SourceServesColumns) { return protocol.NewError(protocol.CodeOverloaded, "a test refuses columns") }`},
	{"internal/parity", "WriteColumn", `if breakpoint.IsArmedHere(breakpoint.SourceEncryptsColumn) { key = &protocol.MemberKey{1} }`},
	{"internal/parity", "findRow", `if shard.IsParity && breakpoint.IsArmed(breakpoint.EncoderSelectsRow) { shard.Slot ^= 1 }`},
}

// WriteOverlay writes the changed sources to outputDirectory, and returns the argument of "go build -overlay".
// Line numbers are unchanged.
func WriteOverlay(moduleDirectory, outputDirectory string) (string, error) {
	sources := map[string]string{}
	for _, inserted := range insertions {
		if err := inserted.applyTo(sources, moduleDirectory); err != nil {
			return "", err
		}
	}
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, strconv.Itoa(len(replacements))+".go")
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}

// applyTo adds the changed file to sources, or changes it further if it is there.
func (i insertion) applyTo(sources map[string]string, moduleDirectory string) error {
	paths, err := filepath.Glob(filepath.Join(moduleDirectory, i.packagePath, "*.go"))
	if err != nil {
		return err
	}
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		source, isChanged := sources[path]
		if !isChanged {
			contents, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			source = string(contents)
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		for _, declaration := range file.Decls {
			if function, isFunction := declaration.(*ast.FuncDecl); isFunction && function.Name.Name == i.function {
				source = insertText(source, function.Body.Lbrace+1-file.FileStart, i.statement+";")
				if !isChanged {
					source = insertText(source, file.Name.End()-file.FileStart, `; import "custody/test/breakpoint"`)
				}
				sources[path] = source
				return nil
			}
		}
	}
	return fmt.Errorf("package %s has no function %s: update the insertions in test/breakpoint/overlay.go", i.packagePath, i.function)
}

func insertText(source string, offset token.Pos, text string) string {
	return source[:offset] + text + source[offset:]
}
