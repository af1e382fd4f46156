package bench

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/base/async"
)

// The generators of a run communicate through objects in its bucket, so they need no channel of their own.

const (
	messagePrefix       = "generators/"
	coordinationTimeout = 15 * time.Minute
	exchangeConcurrency = 16
	// startDelay gives every generator time to learn the common start time.
	startDelay = time.Second
	noSlot     = -1
)

// openBucket has the first generator create the bucket, and the others wait for it.
func (g *generator) openBucket() error {
	if g.GeneratorIndex == 0 {
		err := g.control.createBucket(g.ctx)
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(g.ctx, coordinationTimeout)
	defer cancel()
	for {
		_, err := g.control.list(ctx, messagePrefix, "")
		if !errors.Is(err, client.ErrBucketNotFound) && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		err = async.Sleep(ctx, s3PollInterval)
		if err != nil {
			return err
		}
	}
}

// waitForAll returns once every generator has called it.
func (g *generator) waitForAll() error {
	_, err := exchangeWithAll(g, true)
	return err
}

// negotiateStartTime returns the same time, slightly in the future, in every generator.
func (g *generator) negotiateStartTime() (int64, error) {
	if g.GeneratorCount == 1 {
		return g.getTime(), nil
	}
	times, err := exchangeWithAll(g, g.getTime())
	if err != nil {
		return 0, err
	}
	return slices.Max(times) + int64(startDelay), nil
}

// exchangeWithAll sends message to every generator, and returns their messages by index.
func exchangeWithAll[Message any](g *generator, message Message) ([]Message, error) {
	return exchange(g, []Message{message}, 0)
}

// exchangePartitions sends partitions[i] to generator i, and returns what each generator sent to this one.
func exchangePartitions[Message any](g *generator, partitions []Message) ([]Message, error) {
	return exchange(g, partitions, g.GeneratorIndex)
}

// sendToFirst sends message to the first generator, which returns all messages by index. The others return nil.
func sendToFirst[Message any](g *generator, message Message) ([]Message, error) {
	if g.GeneratorIndex == 0 {
		return exchangeWithAll(g, message)
	}
	return exchange(g, []Message{message}, noSlot)
}

// exchange stores each of messages in its slot, and reads one slot of every generator, unless readSlot is noSlot.
func exchange[Message any](g *generator, messages []Message, readSlot int) ([]Message, error) {
	if g.GeneratorCount == 1 {
		return messages, nil
	}
	g.roundCount++
	getKey := func(sender, slot int) string {
		return fmt.Sprintf("%s%d/%d/%d", messagePrefix, g.roundCount, sender, slot)
	}
	ctx, cancel := context.WithTimeout(g.ctx, coordinationTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(exchangeConcurrency)
	for slot, message := range messages {
		group.Go(func() error { return sendMessage(ctx, g.control, getKey(g.GeneratorIndex, slot), message) })
	}
	var received []Message
	if readSlot != noSlot {
		received = make([]Message, g.GeneratorCount)
	}
	for sender := range received {
		group.Go(func() error { return receiveMessage(ctx, g.control, getKey(sender, readSlot), &received[sender]) })
	}
	err := group.Wait()
	if err != nil {
		return nil, fmt.Errorf("exchange %d among the generators: %w", g.roundCount, err)
	}
	return received, nil
}

func sendMessage(ctx context.Context, destination store, key string, message any) error {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(message)
	if err != nil {
		return err
	}
	content := io.NewSectionReader(bytes.NewReader(encoded.Bytes()), 0, int64(encoded.Len()))
	_, err = destination.put(ctx, key, content, client.PutOptions{Condition: client.Condition{IfAbsent: true}})
	return err
}

func receiveMessage(ctx context.Context, source store, key string, message any) error {
	err := source.wait(ctx, key)
	if err != nil {
		return err
	}
	var encoded bytes.Buffer
	_, err = source.get(ctx, key, nil, &encoded)
	if err != nil {
		return err
	}
	return gob.NewDecoder(&encoded).Decode(message)
}

// deleteObjects has the first generator empty and delete the bucket, once no other reads from it.
func (g *generator) deleteObjects() error {
	getDoneKey := func(index int) string { return fmt.Sprintf("%sdone/%d", messagePrefix, index) }
	if g.GeneratorIndex > 0 {
		return sendMessage(g.ctx, g.control, getDoneKey(g.GeneratorIndex), true)
	}
	ctx, cancel := context.WithTimeout(g.ctx, coordinationTimeout)
	defer cancel()
	for index := 1; index < g.GeneratorCount; index++ {
		err := g.control.wait(ctx, getDoneKey(index))
		if err != nil {
			return err
		}
	}
	for startAfter := ""; ; {
		keys, err := g.control.list(ctx, "", startAfter)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			return g.control.deleteBucket(ctx)
		}
		err = g.forEach(len(keys), setupConcurrency, func(_ *worker, index int) error {
			return g.control.remove(ctx, keys[index])
		})
		if err != nil {
			return err
		}
		startAfter = keys[len(keys)-1]
	}
}
