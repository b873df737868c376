package main

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"custody/client"
)

// clientTimeout is shorter than most faults, so that refusals and unknown outcomes occur.
const clientTimeout = 3 * time.Second

// driver performs a put, rm, get or stat, and fills in the answer.
type driver func(ctx context.Context, call *operation, body []byte)

func computeDigest(contents []byte) string {
	sum := md5.Sum(contents)
	return hex.EncodeToString(sum[:])
}

func convertRecord(found client.Record) *custodyRecord {
	return &custodyRecord{found.Name, found.ObjectID, found.Version, found.GetETag(), found.Epoch, found.Holder, found.TransferID, found.HeldSince}
}

func (o *operation) setCustody(custody *custodyRecord) {
	o.Custody, o.Version, o.Digest = custody, custody.Version, custody.Digest
}

// newLibraryDriver uses the client package. If repeatsUnknownWrites is set, it repeats such a write once with the same token.
func newLibraryDriver(connection *client.Client, restores *restoreLog, repeatsUnknownWrites bool) driver {
	perform := func(ctx context.Context, call *operation, body []byte) {
		token := client.NewToken()
		err := callLibrary(ctx, connection, call, body, token)
		if repeatsUnknownWrites && !call.skipsProtection && errors.Is(err, client.ErrOutcomeUnknown) {
			// A refusal of the repetition says nothing about the first call.
			if repeated := callLibrary(ctx, connection, call, body, token); !errors.Is(repeated, client.ErrRefused) {
				err = repeated
			}
		}
		if call.Outcome = classifyError(err); err != nil {
			call.Code, call.Error = client.GetCode(err).String(), err.Error()
		}
		if errors.Is(err, client.ErrUnconfirmed) {
			call.Outcome, call.Code = outcomeOK, codeUnconfirmed
		}
	}
	return func(ctx context.Context, call *operation, body []byte) {
		if call.Kind != kindPut {
			perform(ctx, call, body)
			return
		}
		call.strandedVersions = restores.watchPut(call.Object, len(body), func() { perform(ctx, call, body) })
	}
}

func callLibrary(ctx context.Context, connection *client.Client, call *operation, body []byte, token *client.Token) error {
	var precondition client.Precondition
	if call.IfVersion != nil {
		precondition = client.RequireVersion(*call.IfVersion)
	}
	switch call.Kind {
	case kindPut:
		var info client.Info
		var err error
		if options := (client.PutOptions{Precondition: precondition, Token: token}); call.skipsProtection {
			writer := connection.NewUnconfirmedBulkWriter(ctx)
			writer.Put(call.Name, bytes.NewReader(body), options, func(stored client.Info, failure error) { info, err = stored, failure })
			writer.Flush()
		} else {
			info, err = connection.Put(ctx, call.Name, bytes.NewReader(body), options)
		}
		call.Version = info.Version
		return err
	case kindDelete:
		return connection.Delete(ctx, call.Name, client.DeleteOptions{Precondition: precondition, Token: token})
	case kindGet:
		options := client.GetOptions{ViaPeer: call.ViaPeer, NoWait: call.NoWait}
		if call.Cached != nil {
			options.UnlessVersion = call.Cached.Version
		}
		reader, err := connection.Get(ctx, call.Name, options)
		if call.Cached != nil && errors.Is(err, client.ErrNotModified) {
			// The caller then uses its cached contents, so this is a read of them.
			call.Version, call.Digest, call.IsNotModified = call.Cached.Version, call.Cached.Digest, true
			return nil
		} else if err != nil {
			return err
		}
		defer reader.Close()
		contents, err := io.ReadAll(reader)
		call.Version, call.Digest = reader.Version, computeDigest(contents)
		return err
	default:
		found, err := connection.StatRecord(ctx, call.Name)
		if err == nil {
			call.setCustody(convertRecord(found))
		}
		return err
	}
}

func classifyError(err error) outcome {
	switch {
	case err == nil:
		return outcomeOK
	case errors.Is(err, client.ErrNotFound):
		return outcomeNotFound
	case errors.Is(err, client.ErrPreconditionFailed):
		return outcomePreconditionFailed
	case errors.Is(err, client.ErrRefused):
		return outcomeRefused
	case errors.Is(err, client.ErrOutcomeUnknown):
		return outcomeUnknown
	}
	return outcomeUnclassified
}

// newCommandDriver starts the executable for each operation, and takes the outcome from its exit code.
func newCommandDriver(runner commandRunner, outputPath string) driver {
	return func(ctx context.Context, call *operation, body []byte) {
		arguments := []string{"--timeout", clientTimeout.String(), string(call.Kind), call.Name}
		switch call.Kind {
		case kindPut:
			arguments = append(arguments, "-", "--force") // The workload replaces documents by empty ones.
		case kindGet:
			arguments = append(arguments, outputPath)
			call.Cached, call.NoWait = nil, false // The command has neither option.
		}
		if call.IfVersion != nil {
			arguments = append(arguments, "--if-version", fmt.Sprint(uint64(*call.IfVersion)))
		}
		result := runner.runCommand(ctx, body, arguments...)
		var report struct {
			custodyRecord
			Error struct{ Code, Message string }
		}
		if err := json.Unmarshal(result.stdout, &report); err != nil {
			call.Outcome, call.Error = outcomeUnclassified, fmt.Sprintf("the output is not JSON: %v; %v", err, result.getFailure())
			return
		}
		call.Outcome, call.Code, call.Error = classifyExitCode(result.exitCode, report.Error.Code), report.Error.Code, report.Error.Message
		call.Version, call.strandedVersions = report.Version, findVersions(restorePattern, string(result.stderr))
		if versions := findVersions(unconfirmedPattern, call.Error); call.Outcome == outcomeUnknown && call.Code == codeUnconfirmed && len(versions) > 0 {
			call.Outcome, call.Version = outcomeOK, versions[0]
		}
		if call.Kind == kindStat && call.Outcome == outcomeOK {
			call.setCustody(&report.custodyRecord)
		}
		if call.Kind == kindGet {
			consumeOutputFile(call, outputPath)
		}
	}
}

// consumeOutputFile requires that the file of a get exists if and only if the command succeeded.
func consumeOutputFile(call *operation, path string) {
	contents, err := os.ReadFile(path)
	if (err == nil) != (call.Outcome == outcomeOK) {
		call.Outcome, call.Error = outcomeUnclassified, fmt.Sprintf("outcome %s, but reading the output file returned error %v", call.Outcome, err)
	}
	if err == nil {
		call.Digest = computeDigest(contents)
		_ = os.Remove(path) // A file that remains fails the next failed get.
	}
}

func classifyExitCode(exitCode int, errorCode string) outcome {
	switch {
	case exitCode == 0:
		return outcomeOK
	case exitCode == 1 && errorCode == client.CodePreconditionFailed.String():
		return outcomePreconditionFailed
	case exitCode == 3:
		return outcomeNotFound
	case exitCode == 4:
		return outcomeRefused
	case exitCode == 5:
		return outcomeUnknown
	}
	return outcomeUnclassified
}
