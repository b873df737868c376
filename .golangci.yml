version: "2"
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - forbidigo
    - gocritic
    - intrange
    - misspell
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    depguard:
      rules:
        core:
          files: ["**/internal/core/**", "!$test"]
          list-mode: lax
          allow: [custody/internal/core, custody/internal/protocol, custody/internal/base/tokenbucket, custody/internal/base/units, net/netip]
          deny:
            - {pkg: custody, desc: the core reaches other layers only through interfaces}
            - {pkg: os, desc: the core performs no I/O}
            - {pkg: net, desc: the core performs no I/O}
            - {pkg: syscall, desc: the core performs no I/O}
            - {pkg: golang.org/x, desc: the core performs no I/O and is single-threaded}
            - {pkg: sync, desc: the core is single-threaded}
            - {pkg: context, desc: the core is single-threaded}
            - {pkg: runtime, desc: the core is deterministic}
            - {pkg: crypto/rand, desc: use Reactor.Random}
        multiraft:
          files: ["**/internal/core/multiraft/**", "!$test"]
          list-mode: lax
          deny:
            - {pkg: custody/internal/core/ledger, desc: use the interfaces of package statemachine}
        raft:
          files: ["!**/internal/core/multiraft/**", "!**/test/**"]
          list-mode: lax
          deny:
            - {pkg: go.etcd.io/raft, desc: use package multiraft}
    forbidigo:
      analyze-types: true
      forbid:
        - pattern: ^time\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$
          msg: use the clock and timers of the Reactor
        - pattern: ^rand\.(N|Int.*|Uint.*|\w*Float\d+|Perm|Shuffle)$
          pkg: ^math/rand
          msg: use Reactor.Random
  exclusions:
    rules:
      - {linters: [forbidigo], path-except: internal/core/}
      - {linters: [forbidigo], path: _test\.go}
    generated: lax
    presets:
      - std-error-handling
formatters:
  enable:
    - gofmt
