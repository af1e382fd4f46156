version: "2"

run:
  build-tags:
    - assertions
    - clients
    - devices
    - release
    - soak
    - upgrade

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
    nolintlint:
      require-explanation: true
      require-specific: true
    depguard:
      rules:
        logging:
          deny:
            - pkg: log$
              desc: use log/slog
        # One rule for each layer of docs/architecture.md: the layers below it do not import it.
        engines:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism}/**"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/shard
            - pkg: github.com/curlew-genomics/cpstore/internal/multiraft
            - pkg: github.com/curlew-genomics/cpstore/internal/segment
            - pkg: github.com/curlew-genomics/cpstore/internal/rpc
            - pkg: github.com/curlew-genomics/cpstore/internal/erasure
        routing:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure}/**"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/routing
            - pkg: github.com/curlew-genomics/cpstore/internal/placement
            - pkg: github.com/curlew-genomics/cpstore/internal/clustermap
        client:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure,routing,placement,clustermap}/**"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/client
            - pkg: github.com/curlew-genomics/cpstore/internal/stripeio
            - pkg: github.com/curlew-genomics/cpstore/internal/config
        services:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure,routing,placement,clustermap,stripeio,config}/**"
            - "**/client/*.go"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/control
            - pkg: github.com/curlew-genomics/cpstore/internal/membership
            - pkg: github.com/curlew-genomics/cpstore/internal/repair
            - pkg: github.com/curlew-genomics/cpstore/internal/agent
            - pkg: github.com/curlew-genomics/cpstore/internal/admin
        roles:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure,routing,placement,clustermap,stripeio,config,control,membership,repair,agent,admin}/**"
            - "**/client/*.go"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/metadata
            - pkg: github.com/curlew-genomics/cpstore/internal/storage
            - pkg: github.com/curlew-genomics/cpstore/internal/s3
            - pkg: github.com/curlew-genomics/cpstore/internal/statuspage
        assembly:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure,routing,placement,clustermap,stripeio,config,control,membership,repair,agent,admin,metadata,storage,s3,statuspage}/**"
            - "**/client/*.go"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/node
        commands:
          files:
            - "!$test"
            - "**/internal/{protocol,admission,async,invariants,connlimit,checksum,buffer,filesystem,localfile,simnet,payload,testutil,headroom,parallelism,shard,readsession,multiraft,segment,rpc,erasure,routing,placement,clustermap,stripeio,config,control,membership,repair,agent,admin,metadata,storage,s3,statuspage,node}/**"
            - "**/client/*.go"
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/cli
            - pkg: github.com/curlew-genomics/cpstore/internal/devcluster
            - pkg: github.com/curlew-genomics/cpstore/internal/simcluster
            - pkg: github.com/curlew-genomics/cpstore/internal/supervisor
            - pkg: github.com/curlew-genomics/cpstore/internal/inventory
            - pkg: github.com/curlew-genomics/cpstore/internal/bench
        # The shard state machine is deterministic, and Raft knows nothing about objects or connections.
        deterministic:
          files: ["!$test", "**/internal/shard/**"]
          deny:
            - pkg: time
            - pkg: net
            - pkg: os
            - pkg: math/rand
            - pkg: crypto/rand
            - pkg: github.com/curlew-genomics/cpstore/internal/async
        raft:
          files: ["!$test", "**/internal/multiraft/**"]
          deny:
            - pkg: github.com/curlew-genomics/cpstore/internal/shard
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
