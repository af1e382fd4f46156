package objectio

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/protocol"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// errRedirected means that a request had no effect, and that the client has learned a route for one of its keys.
var errRedirected = errors.New("the key's prefix is delegated")

// route is a delegated prefix. A delegation never ends, so a cached route is never wrong.
type route struct {
	Incarnation
	prefix string
}

// BeginDelegation delegates prefix, which ends with a slash, to the shard of its manifest. With isNew, it has no key.
func (c *Client) BeginDelegation(ctx context.Context, bucket, prefix string) (isNew bool, _ error) {
	response := &protocol.DelegateResponse{}
	err := c.RunWithKey(ctx, "delegate", bucket, prefix+protocol.DelegationOwnerName, func(t Target) error {
		request := &protocol.DelegateRequest{BucketId: t.bucketID, Prefix: prefix}
		err := c.queryShard(ctx, t, protocol.Method_BEGIN_DELEGATION, request, response)
		if err == nil {
			c.addRoute(t.Incarnation, prefix)
		}
		return err
	})
	return response.IsNew, err
}

func (c *Client) addRoute(incarnation Incarnation, prefix string) {
	if prefix != "" {
		c.routes.Store(route{incarnation, prefix}, true)
		c.hasRoutes.Store(true)
	}
}

// findRoute returns the delegated prefix of key, or "" if the client knows none.
func (c *Client) findRoute(incarnation Incarnation, key string) string {
	for end := 0; c.hasRoutes.Load(); {
		slashIndex := strings.IndexByte(key[end:], '/')
		if slashIndex < 0 {
			break
		}
		end += slashIndex + 1
		_, isFound := c.routes.Load(route{incarnation, key[:end]})
		if isFound {
			return key[:end]
		}
	}
	return ""
}

// learnRoute reports whether err, which may be nil, is a redirect, and caches its route.
func (c *Client) learnRoute(incarnation Incarnation, err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	if !isRefusal || (refusal.Code != protocol.Code_DELEGATED) {
		return false
	}
	c.addRoute(incarnation, refusal.DelegatedPrefix)
	return true
}

// proposeRouted sends a command for one key to its home first. A batch has a new write ID, of which no home can have
// an outcome once the client knows the route, so it goes to the owner at once.
func (c *Client) proposeRouted(
	ctx context.Context, t Target, command *protocol.Command, undecided error,
) (*protocol.CommandResult, error) {
	command.DelegatedPrefix = c.findRoute(t.Incarnation, t.Key)
	shardID := protocol.ComputeShardID(t.bucketID, t.Key, c.GetSettings().ShardCount)
	if command.IsBatch() {
		shardID = c.GetShardID(t)
	}
	result, err := c.proposeToShard(ctx, shardID, t, command, undecided)
	switch {
	case !errors.Is(err, errRedirected) || command.IsBatch():
		return result, err
	case (command.DelegatedPrefix == "") &&
		((command.GetCommit().GetStripe() != nil) || (command.GetAttachAttempt() != nil)):
		return result, fmt.Errorf("%w: it was staged for the key's home", ErrAttemptExpired)
	}
	command.DelegatedPrefix = c.findRoute(t.Incarnation, t.Key)
	return c.proposeToShard(ctx, c.GetShardID(t), t, command, undecided)
}

// callRouted is callGroup for a request that a home may redirect.
func (c *Client) callRouted(
	ctx context.Context, shardID protocol.ShardID, t Target, request rpc.Request, undecided error,
) error {
	isRedirected := false
	err := c.RunStep(ctx, undecided, func(ctx context.Context) error {
		err := c.router.CallGroup(ctx, shardID, request)
		c.fullShards.recordResult(shardID, err)
		isRedirected = c.learnRoute(t.Incarnation, err)
		return err
	})
	if isRedirected {
		return errRedirected
	}
	return err
}

// groupByRoute divides the indexes of one shard's ascending keys, so that each group has one route.
func (c *Client) groupByRoute(incarnation Incarnation, indexes []int, getKey func(int) string) (groups [][]int) {
	for len(indexes) > 0 {
		prefix := c.findRoute(incarnation, getKey(indexes[0]))
		count := 1
		for ; count < len(indexes); count++ {
			key := getKey(indexes[count])
			if !strings.HasPrefix(key, prefix) || ((prefix == "") && (c.findRoute(incarnation, key) != "")) {
				break
			}
		}
		groups, indexes = append(groups, indexes[:count:count]), indexes[count:]
	}
	return groups
}

// RemoveRun deletes all keys below prefix with one log entry, if prefix is delegated and has a manifest.
func (c *Client) RemoveRun(ctx context.Context, bucket, prefix string) (isRemoved bool, _ error) {
	err := c.RunWithKey(ctx, "delete", bucket, prefix+protocol.DelegationOwnerName, func(t Target) error {
		response, err := c.LookUpKey(ctx, t, &protocol.LookupRequest{}, nil)
		if errors.Is(err, ErrNotFound) || ((err == nil) && (response.DelegatedPrefix != prefix)) {
			return nil
		}
		if err != nil {
			return err
		}
		removal := &protocol.Command_RemoveRun{RemoveRun: &protocol.RemoveRun{IfVersion: response.Object.Version}}
		_, err = c.ProposeCommand(ctx, t, &protocol.Command{Operation: removal}, ErrOutcomeUnknown)
		isRemoved = err == nil
		return err
	})
	return isRemoved, err
}
