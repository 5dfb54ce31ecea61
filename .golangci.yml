version: "2"
run:
  build-tags: [external]
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - errname
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - modernize
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
    - usetesting
  settings:
    forbidigo:
      forbid:
        - pattern: ^context\.WithoutCancel$
          msg: a stopping daemon waits for its calls, so use lifetime.Outlast
  exclusions:
    presets: [std-error-handling]
    rules:
      # These run in other processes than the daemon's, but for lifetime itself.
      - linters: [forbidigo]
        path: _test\.go$|^(experiments|tools)/|^internal/(cli|user|lab|guest|api/tunnel|base/lifetime)/
formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [github.com/driftdesk/driftdesk]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
