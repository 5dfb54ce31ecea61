package cli

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// namesWithin just outlasts a node's wait for a silent site.
const namesWithin = 5 * time.Second

// A placeholder is the word that a command's help puts in place of a value, such as SITE or SITE|NODE.
// It is all that completion and suggestions go by, so a new command gets both from its help.
type placeholder string

// makers are the commands whose argument is a name that does not exist yet.
var makers = []string{"create", "import", "init", "invite"}

// argumentOf returns the placeholder of an argument, from the command's usage line. NAME is a desktop, unless the command's group says otherwise.
func argumentOf(cmd *cobra.Command, i int) placeholder {
	words := strings.Fields(cmd.Use)[1:]
	if end := slices.IndexFunc(words, func(w string) bool { return strings.Contains(w, "--") }); end >= 0 {
		words = words[:end]
	}
	if last := len(words) - 1; last >= 0 && strings.Contains(words[last], "...") {
		i = min(i, last)
	}
	if i >= len(words) {
		return ""
	}
	switch word := strings.Trim(words[i], "[.]"); {
	case strings.Contains(word, "NAME") && slices.Contains(makers, cmd.Name()):
		return ""
	case word == "SITE/NAME":
		return "NODE"
	case word == "NAME" && slices.Contains([]string{"image", "operator", "key"}, cmd.Parent().Name()):
		return placeholder(strings.ToUpper(cmd.Parent().Name()))
	case word == "NAME" && slices.Contains([]string{"restore", "erase"}, cmd.Name()):
		return "DELETED"
	case word == "NAME":
		return "DESKTOP"
	default:
		return placeholder(word)
	}
}

var synonyms = map[placeholder]placeholder{"PARENT": "IMAGE", "SITES": "SITE", "DIR": "FILE", "FOLDER": "FILE", "PATH": "FILE", "PROGRAM": "FILE"}

// valueOf returns the placeholder of a flag's value: the quoted word of its help, or else its own name.
func valueOf(flag *pflag.Flag) placeholder {
	word, _ := pflag.UnquoteUsage(flag)
	if !strings.Contains(flag.Usage, "`") {
		word = strings.ToUpper(flag.Name)
	}
	return cmp.Or(synonyms[placeholder(word)], placeholder(word))
}

// names asks the command's cluster what the placeholder may stand for, sorted. It returns what it can get soon, which may be nothing.
func (p placeholder) names(cmd *cobra.Command) (names []string) {
	path, _ := cmd.Flags().GetString("client") // without the flag, the default file
	settings, err := portable.LoadClient(cmp.Or(path, os.Getenv(clientVariable)))
	if err != nil {
		return nil
	}
	api := client.New(settings, client.WithPatience(0))
	defer api.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), namesWithin)
	defer cancel()
	for kind := range strings.SplitSeq(string(p), "|") {
		names = append(names, listNames(ctx, api, kind)...)
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

func listNames(ctx context.Context, api *client.Client, kind string) (names []string) {
	switch kind {
	case "DESKTOP", "USER":
		answer, _ := api.ListDesktops(ctx, &apiv1.ListDesktopsRequest{NamesOnly: true})
		for _, d := range answer.GetDesktops() {
			names = append(names, either(kind == "USER", d.GetUser(), d.GetName()))
		}
	case "DELETED":
		answer, _ := api.ListDeleted(ctx, new(apiv1.ListDeletedRequest))
		for _, d := range answer.GetDesktops() {
			names = append(names, d.GetName())
		}
	case "SITE", "NODE":
		answer, _ := api.ListMembers(ctx, new(apiv1.ListMembersRequest))
		for _, m := range answer.GetMembers() {
			if m.GetState() != apiv1.MemberState_MEMBER_STATE_REMOVED {
				names = append(names, either(kind == "NODE", m.GetName(), string(cluster.Node(m.GetName()).Site())))
			}
		}
	case "IMAGE":
		answer, _ := api.ListImages(ctx, new(apiv1.ListImagesRequest))
		for _, image := range answer.GetImages() {
			names = append(names, image.GetName())
		}
	case "OPERATOR":
		answer, _ := api.ListCredentials(ctx, new(apiv1.ListCredentialsRequest))
		for _, c := range answer.GetCredentials() {
			names = append(names, c.GetOperator())
		}
	case "ROLE":
		names = []string{string(pki.Viewer), string(pki.Helpdesk), string(pki.Admin)}
	}
	return names
}
