version: "2"

run:
  # The default lock is machine-wide, so a run in another checkout would fail this one.
  allow-parallel-runners: true
  build-tags:
    - assertions
    - clients
    - devices
    - known
    - model
    - release
    - upgrade
    - wine

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - forbidigo
    - gocognit
    - gocritic
    - intrange
    - lll
    - misspell
    - nilerr
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usestdlibvars
  settings:
    forbidigo:
      forbid:
        - pattern: ^pebble\.FormatNewest$
          msg: a dependency upgrade would change the disk format; name the version
    gocognit:
      min-complexity: 35
    lll:
      tab-width: 4
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        logging:
          deny:
            - pkg: log$
              desc: use log/slog
        # Each directory imports only itself and the directories below it in the table of docs/internals/architecture.md.
        base:
          list-mode: lax
          files: ["!$test", "**/internal/base/**", "**/internal/protocol/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        transport:
          list-mode: lax
          files: ["!$test", "**/internal/admission/**", "**/internal/rpc/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        cluster:
          list-mode: lax
          files: ["!$test", "**/internal/cluster/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        client:
          list-mode: lax
          files: ["!$test", "**/internal/client/**", "**/internal/stripe/**", "**/internal/config/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/stripe
            - github.com/curlew-genomics/cpstore/internal/config
            - github.com/curlew-genomics/cpstore/internal/client
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        public:
          list-mode: lax
          files: ["!$test", "**/client/*.go"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/client
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        metadata:
          list-mode: lax
          files: ["!$test", "**/internal/metadata/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/metadata
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        storage:
          list-mode: lax
          files: ["!$test", "**/internal/storage/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/stripe
            - github.com/curlew-genomics/cpstore/internal/storage
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        gateway:
          list-mode: lax
          files: ["!$test", "**/internal/gateway/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/gateway
            - github.com/curlew-genomics/cpstore/internal/client/objectio
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        expiry:
          list-mode: lax
          files: ["!$test", "**/internal/expiry/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/client
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        mount:
          list-mode: lax
          files: ["!$test", "**/internal/mount/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/client
            - github.com/curlew-genomics/cpstore/internal/mount
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        mirror:
          list-mode: lax
          files: ["!$test", "**/internal/mirror/*.go"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/config
            - github.com/curlew-genomics/cpstore/internal/client
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        node:
          list-mode: lax
          files: ["!$test", "**/internal/node/**"]
          allow:
            - github.com/curlew-genomics/cpstore/internal/base
            - github.com/curlew-genomics/cpstore/internal/protocol
            - github.com/curlew-genomics/cpstore/internal/admission
            - github.com/curlew-genomics/cpstore/internal/rpc
            - github.com/curlew-genomics/cpstore/internal/cluster
            - github.com/curlew-genomics/cpstore/internal/config
            - github.com/curlew-genomics/cpstore/internal/gateway
            - github.com/curlew-genomics/cpstore/internal/metadata
            - github.com/curlew-genomics/cpstore/internal/storage
            - github.com/curlew-genomics/cpstore/internal/expiry
            - github.com/curlew-genomics/cpstore/internal/node
            - github.com/curlew-genomics/cpstore/internal/client
          deny:
            - pkg: github.com/curlew-genomics/cpstore/
        product:
          files: ["!$test", "**/internal/**", "**/cmd/cpstore/**", "!**/internal/testing/**", "!**/tools/**"]
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/testing
        # The shard state machine is deterministic, and Raft knows nothing about objects or connections.
        deterministic:
          files: ["!$test", "**/internal/metadata/shard/**"]
          deny:
            - pkg: time
            - pkg: net
            - pkg: os
            - pkg: math/rand
            - pkg: crypto/rand
            - pkg: github.com/curlew-genomics/cpstore/internal/base/async
        raft:
          files: ["!$test", "**/internal/metadata/multiraft/**"]
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/metadata/shard
            - pkg: github.com/curlew-genomics/cpstore/internal/rpc
  exclusions:
    presets:
      - std-error-handling

formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/curlew-genomics/cpstore
