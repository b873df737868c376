package cli

import (
	"context"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"custody/internal/operator/admin"
	"custody/internal/protocol"
)

// keptCopyOptions are the flags with which recover-group acts on kept copies instead of running a recovery.
type keptCopyOptions struct {
	savedID, outputPath         string
	discardedIDs                []string
	discardsAll, discardsChunks bool
}

func (o *keptCopyOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.savedID, "save", "", "write the document that has the kept copy with this `ID` to the file of --output")
	flags.StringVar(&o.outputPath, "output", "", "`file` for --save, which gets mode 0600")
	flags.StringSliceVar(&o.discardedIDs, "discard", nil, "wipe the kept copies with these `IDs` for good")
	flags.BoolVar(&o.discardsAll, "discard-all", false, "wipe every kept copy of the group for good")
	flags.BoolVar(&o.discardsChunks, "discard-chunks", false, "wipe for good the chunks that no document names since the recovery, as after an interrupted upload")
	command.MarkFlagsRequiredTogether("save", "output")
	for _, other := range []string{"all", "dry-run", "accept-stale", "accept-loss"} {
		command.MarkFlagsMutuallyExclusive("save", "discard", "discard-all", "discard-chunks", other)
	}
}

func findKeptCopies(kept []admin.RecordedCopy, ids ...string) (found []admin.RecordedCopy, err error) {
	for _, id := range ids {
		index := slices.IndexFunc(kept, func(listed admin.RecordedCopy) bool { return strings.EqualFold(listed.ID, id) })
		if index < 0 {
			return nil, protocol.NewError(protocol.CodeNotFound, "the group keeps no copy %q, expected an ID that 'custody recover-group' lists", id)
		}
		found = append(found, kept[index])
	}
	return found, nil
}

func (o *keptCopyOptions) runAction(ctx context.Context, app *application, archive *admin.Admin, group protocol.GroupID) error {
	if o.discardsChunks {
		count, err := archive.DiscardOrphanedChunks(ctx, group)
		if err != nil {
			return err
		}
		return app.printResult(struct {
			ChunkCount int64 `json:"chunk_count"`
		}{count}, "Discarded %s.", english.Plural(int(count), "chunk", ""))
	}
	copies, err := archive.ListKeptCopies(ctx, group)
	switch {
	case err != nil:
		return err
	case len(o.discardedIDs) > 0:
		copies, err = findKeptCopies(copies, o.discardedIDs...)
	case !o.discardsAll:
		return o.saveCopy(ctx, app, archive, copies)
	}
	if err == nil {
		err = archive.DiscardKeptCopies(ctx, group, copies)
	}
	for index := 0; err == nil && index < len(copies); index++ {
		err = app.printResult(copies[index], "Discarded %s %s", copies[index].ID, copies[index].Name)
	}
	return err
}

func (o *keptCopyOptions) saveCopy(ctx context.Context, app *application, archive *admin.Admin, kept []admin.RecordedCopy) error {
	found, err := findKeptCopies(kept, o.savedID)
	if err != nil {
		return err
	}
	saved := found[0]
	if saved.Name, err = archive.SaveKeptCopy(ctx, saved, o.outputPath); err != nil {
		return err
	}
	return app.printResult(saved, "Wrote the kept copy of %s to %s.", saved.Name, o.outputPath)
}
