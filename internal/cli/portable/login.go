package portable

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/pkg/browser"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/signin"
)

const (
	// Callback is where the provider sends the browser back to. It is fixed, since some providers allow no other kind.
	Callback = "127.0.0.1:8465"

	signInWithin = 10 * time.Minute
)

func newLoginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "login",
		Short: "Sign in with your organisation's account",
		Long: `Sign in at the cluster's provider, in a browser. Other commands then use that sign-in, until it expires or you log out.

The browser must be able to reach this machine's loopback address. Over SSH, forward the port.`,
		Example: `  driftdesk login --client northlake.toml
  ssh -t -L 8465:127.0.0.1:8465 harbor-1 driftdesk login`,
		Args: Takes(),
	}
	load := ClientFlag(cmd)
	callback := cmd.Flags().String("listen", Callback, "a loopback `HOST:PORT` that the provider may send the browser back to")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := signInConfig(load())
		if err == nil {
			_, err = login(cmd, cfg, *callback)
		}
		return err
	}
	return cmd
}

func newLogoutCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "logout", Short: "Take your sign-in off this machine", Example: "  driftdesk logout", Args: Takes()}
	load := ClientFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		cfg, err := signInConfig(load())
		if err != nil {
			return err
		}
		return cfg.Store.Update(cmd.Context(), func(kept *signin.State) error {
			*kept = signin.State{}
			return nil
		})
	}
	return cmd
}

func signInConfig(settings config.Client, err error) (signin.Config, error) {
	if err != nil {
		return signin.Config{}, err
	}
	path := client.CachePath(settings.Authority, "sign-in")
	switch {
	case !settings.SignIn:
		err = Exitf(ExitUsage, "the client file has a token, and so needs no sign-in: an admin gets one without from 'driftdesk sso file'")
	case path == "":
		err = errors.New("there is no cache folder to keep a sign-in in: set HOME")
	}
	return signin.Config{Settings: settings, Store: signin.File(path)}, err
}

// login has the person sign in, and waits for their browser to come back.
func login(cmd *cobra.Command, cfg signin.Config, callback string) (*signin.Session, error) {
	ctx, cancel := context.WithTimeoutCause(cmd.Context(), signInWithin, fmt.Errorf("nobody has signed in within %v", signInWithin))
	defer cancel()
	listener, err := Listen(cmd, callback)
	if err != nil {
		return nil, fmt.Errorf("wait for the browser: %w", err)
	}
	defer listener.Close()
	if listener.Addr().Network() != "tcp" {
		return nil, Exitf(ExitUsage, "--listen %s is not a HOST:PORT, and a browser needs one", callback)
	}
	address, pending, err := signin.Begin(ctx, cfg, fmt.Sprintf("http://%s/", listener.Addr()))
	if err != nil {
		return nil, err
	}
	show.Line(cmd.ErrOrStderr(), "To sign in, open this in a browser on this machine:")
	show.Line(cmd.ErrOrStderr(), "%s", address)
	if term.IsTerminal(int(os.Stderr.Fd())) {
		browser.Stdout, browser.Stderr = nil, nil
		go browser.OpenURL(address) //nolint:errcheck // it may last as long as the browser, and the address has been shown
	}
	session, err := awaitBrowser(ctx, listener, cfg, pending)
	if err == nil {
		s := session.State()
		show.Line(cmd.ErrOrStderr(), "signed in as %s until %s; role: %s; desktops: %s", s.User, s.Expires().Format(time.DateTime),
			cmp.Or(string(s.Role), "user"), cmp.Or(strings.Join(s.Desktops, ", "), "none"))
		if missed := Incomplete(s.Silent); missed != nil {
			show.Line(cmd.ErrOrStderr(), "you may have other desktops, since there was %v", missed)
		}
	}
	return session, err
}

func awaitBrowser(ctx context.Context, listener net.Listener, cfg signin.Config, pending *signin.Pending) (session *signin.Session, err error) {
	var once sync.Once
	back := make(chan struct{})
	web := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != pending.State { // any page can send a browser here
			http.Error(w, signin.ErrOtherSignIn.Error(), http.StatusNotFound)
			return
		}
		once.Do(func() {
			session, err = signin.Finish(ctx, cfg, pending, r.URL.Query())
			close(back)
		})
		if err != nil {
			http.Error(w, "Driftdesk could not sign you in: "+client.Message(err), http.StatusForbidden)
			return
		}
		fmt.Fprintln(w, "You are signed in to Driftdesk, and can close this tab.")
	})}
	var serving sync.WaitGroup
	defer serving.Wait()
	defer web.Close()
	serving.Go(func() { _ = web.Serve(listener) }) // until it is closed
	select {
	case <-back:
		answered, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = web.Shutdown(answered) // a browser may hold a spare connection open
	case <-ctx.Done():
		once.Do(func() { err = context.Cause(ctx) })
	}
	return session, err
}

// SignedIn calls run with settings that have a token. For a client file without one, that is the person's sign-in,
// which it keeps good meanwhile. With a desktop, they are only its user. A command that is run by hand asks them to sign in.
func SignedIn(cmd *cobra.Command, settings config.Client, desktop string, run func(config.Client) error) error {
	if !settings.SignIn {
		return run(settings)
	}
	cfg, err := signInConfig(settings, nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(cmd.Context())
	defer cancel()
	cmd.SetContext(ctx)
	session, err := signin.Resume(ctx, cfg)
	if errors.Is(err, signin.ErrSignedOut) && (desktop != "" || cmd.Name() == "console") {
		session, err = login(cmd, cfg, Callback)
	}
	if err != nil {
		return adviseLogin(err)
	}
	if settings = session.WithRole(); desktop != "" {
		if err := session.Open(ctx, desktop); err != nil {
			return adviseLogin(err)
		}
		settings = session.AsUser()
	}
	ended := make(chan error, 1)
	go func() {
		ended <- session.Keep(ctx)
		cancel()
	}()
	err = run(settings)
	cancel()
	return adviseLogin(cmp.Or(<-ended, err))
}

func adviseLogin(err error) error {
	if connect.CodeOf(err) == connect.CodeUnauthenticated || errors.Is(err, pki.ErrExpired) || errors.Is(err, pki.ErrRevoked) {
		return Exitf(ExitRefused, "%s: run 'driftdesk login'", client.Message(err))
	}
	return err
}
