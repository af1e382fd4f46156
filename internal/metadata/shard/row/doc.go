// Package row defines the values that a shard stores. docs/internals/formats/shard.md specifies their keys.
package row
