package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
)

type backupCommand struct {
	cli.ConnectionFlags
	staleFlag
	File string `arg:"" placeholder:"FILE" stdout:"" help:"An earlier file of this name is replaced only once the new one is whole. A dash is standard output."`
}

func (c *backupCommand) Run(ctx context.Context) error {
	saved, err := c.download(ctx, &c.ConnectionFlags, "/v1/backup")
	if err != nil {
		return err
	}
	if _, err := registry.ReadBackup(saved); err != nil {
		return fmt.Errorf("%s was not written: %w", c.File, err)
	}
	report := os.Stdout
	if c.File == cli.Dash {
		c.File, report = "standard output", os.Stderr
		_, err = os.Stdout.Write(saved)
	} else {
		err = durable.WriteFile(c.File, saved)
	}
	if err != nil {
		return err
	}
	if len(saved) > registry.MaxBackup {
		return fmt.Errorf("%s was written, but is over the %d MiB that can be restored: make the inventory smaller", c.File, registry.MaxBackup>>20)
	}
	_, _ = fmt.Fprintf(report, "Saved the inventory, the standing questions and the tokens to %s.\n", c.File)
	return nil
}

type restoreCommand struct {
	replaceFlags
	Rehearsal bool     `help:"Try the backup out on spare servers, which do not take the place of the cluster that made it."`
	Revive    []string `placeholder:"NAME" help:"Bring back these tokens, if a restore left them out since they may have been revoked, or gave them secrets that are lost."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	if c.Rehearsal {
		parameters.Set("rehearsal", "true")
	}
	if len(c.Revive) > 0 {
		parameters.Set("revive", strings.Join(c.Revive, ","))
	}
	return c.send(ctx, http.MethodPut, "/v1/backup", parameters)
}

// printNames prints nothing if there are none.
func printNames(what string, names []string, advice string) {
	if len(names) > 0 {
		fmt.Printf("%s: %s.%s\n", what, strings.Join(names, ", "), advice)
	}
}

func printRestored(a *admin.Applied) error {
	broughtBack := "Standing questions brought back"
	if a.DryRun {
		broughtBack = "Standing questions that would be brought back"
	}
	printNames(broughtBack, a.QuestionsRestored, "")
	printNames("NOT RESTORED: these standing questions differ from the backup's, and stay as they are", a.QuestionsLeftAlone.Different,
		"\nTo get the backup's version of one, run `bracket question remove NAME` and restore again.")
	printNames("Standing questions that stay, although the backup lacks them", a.QuestionsLeftAlone.NotInBackup, "")
	printNames("NOT RESTORED: these tokens differ from the backup's, and stay as they are", a.TokensLeftAlone.Different,
		"\nTo change one, revoke it and add it again.")
	printNames("Tokens that stay, although the backup lacks them", a.TokensLeftAlone.NotInBackup, "")
	printNames("Tokens left out, since they expired or were revoked after the backup", a.TokensLeftOut, "")
	printNames("NOT RESTORED: these tokens may have been revoked after the backup", a.TokensInDoubt,
		"\nTo get one back, restore again with --revive NAME.")
	printNames("Groups that get their roles back", a.RolesRestored, "")
	printNames("NOT RESTORED: the roles of these groups may have been changed or removed after the backup", a.RolesLeftOut, "\nTo get one back, run `bracket role map`.")
	printNames("Groups that keep their roles, although the backup lacks them", a.RolesNotInBackup, "")
	printNames("Field processes that get their stations back", a.ProcessesRestored, "")
	printNames("NOT RESTORED: these field processes have other stations than in the backup", a.ProcessesLeftAlone, "\nTo change them, run `bracket process assign`.")
	printNames("Field processes that keep their stations, although the backup lacks them", a.ProcessesNotInBackup, "")
	printNames("Tokens that this backup revokes", a.TokensRevoked, "")
	printNames("An earlier restore gave these tokens their new secrets", a.TokensRestoredEarlier, "\nIf a secret is lost, restore again with --revive NAME.")
	if a.EntriesRestored > 0 {
		fmt.Printf("Changes in the backup's audit trail that the site's lacked: %d. The last of them:\n", a.EntriesRestored)
		for i := range a.LatestEntries {
			printEntry(os.Stdout, &a.LatestEntries[i], false)
		}
	}
	if len(a.TokensRestored) == 0 {
		return nil
	}
	if a.DryRun {
		fmt.Printf("Tokens that would come back with new secrets: %s.\n", strings.Join(a.TokensRestored, ", "))
		return nil
	}
	lines := []string{"These tokens are back with new secrets, which cannot be shown again. Give each to its client, or revoke it."}
	for _, name := range a.TokensRestored {
		lines = append(lines, name+" "+a.NewSecrets[name])
	}
	if _, err := fmt.Println(strings.Join(lines, "\n")); err != nil {
		return fmt.Errorf("the backup was restored, but the new secrets are lost, so revoke %s and add them again: %w", strings.Join(a.TokensRestored, ", "), err)
	}
	return nil
}
