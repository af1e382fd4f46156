package workload

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/bench/payload"
	"github.com/curlew-genomics/cpstore/test/history"
)

const (
	// ExpiredKeyEvent counts the calls that were refused because their derived key had expired.
	ExpiredKeyEvent = "derived key: refused after its expiry"

	// expiryTolerance is the error up to which a server uses its machine's clock, plus the delay of a heartbeat.
	expiryTolerance       = 3 * time.Second
	maxKeyLifetime        = 30 * time.Second
	derivedKeyClientCount = 2
	callsAfterExpiry      = 3
	derivedKeyStreamID    = math.MaxUint64 / 2
	derivedKeyStageBytes  = 96 << 10
)

// derivedKeyClient uses one derived key after another, each from before its expiry until after it. It commits nothing.
type derivedKeyClient struct {
	*Workload
	random *rand.Rand
}

func (w *Workload) startDerivedKeyClients() {
	for index := range uint64(derivedKeyClientCount) {
		d := &derivedKeyClient{Workload: w, random: rand.New(rand.NewPCG(w.options.Seed, derivedKeyStreamID+index))}
		w.goroutines.Go(func() {
			for d.sleep(time.Second) {
				d.useNewKey()
			}
		})
	}
}

func (d *derivedKeyClient) useNewKey() {
	parent := d.pickSession(d.random)
	prefix := fmt.Sprintf("%sderived-%016x/", d.options.Prefix, d.random.Uint64())
	lifetime := DrawLogUniform(d.random, 2*expiryTolerance, maxKeyLifetime)
	derived, err := parent.native.DeriveKey(parent.ctx, "job", client.DeriveKeyOptions{
		Lifetime: lifetime, Grants: []client.Grant{{Bucket: d.buckets.shared.name, Prefix: prefix, CanCreate: true}},
	})
	if err != nil {
		d.countEvent("derived key: not derived")
		return
	}
	clientConfig := d.options.NewClientConfig(parent.native.name)
	clientConfig.AccessKey, clientConfig.SecretKey = derived.AccessKey, derived.SecretKey
	job, err := d.openSession(parent.native.name, clientConfig)
	if err != nil {
		d.AddViolation(history.Contract, "open a client with a derived key: %v", err)
		return
	}
	defer job.close()
	// A parent with a wrong clock may have set a later expiry.
	endTime := time.Now().Add(lifetime + time.Minute)
	for lateCount := 0; (lateCount < callsAfterExpiry) && time.Now().Before(endTime) && d.sleep(lifetime/6); {
		if time.Since(derived.ExpiresAt) > expiryTolerance {
			lateCount++
		}
		d.checkCall(job, prefix, derived.ExpiresAt)
	}
}

// checkCall accepts any failure that a fault may cause, but no access beyond the key, and no early expiry.
func (d *derivedKeyClient) checkCall(job *session, prefix string, expiresAt time.Time) {
	ctx, cancel := job.newCallContext(d.random)
	defer cancel()
	isGranted := d.random.IntN(4) > 0
	name := prefix + "absent"
	if !isGranted {
		name = strings.TrimSuffix(prefix, "/") + "0/absent"
	}
	startTime := time.Now()
	variant, err := d.sendCall(ctx, job, name, isGranted)
	isAccepted := (err == nil) || errors.Is(err, client.ErrNotFound)
	isExpired := !isAccepted && strings.Contains(err.Error(), "derived access key expired")
	switch {
	case isAccepted && !isGranted:
		d.AddViolation(history.Access, "%s of %s was accepted from a key for %s", variant, name, prefix)
	case d.wrongClocks.wereSeveralWrongSince(startTime):
	case isAccepted && (startTime.Sub(expiresAt) > expiryTolerance):
		d.AddViolation(history.Access, "%s was accepted %s after its key's expiry", variant, startTime.Sub(expiresAt))
	case isExpired && (time.Until(expiresAt) > expiryTolerance):
		d.AddViolation(history.ClockTolerance, "%s was refused %s before its key's expiry: %v",
			variant, time.Until(expiresAt), err)
	case isGranted && errors.Is(err, client.ErrPermissionDenied):
		d.AddViolation(history.Access, "%s of %s was refused within its key's grant: %v", variant, name, err)
	case isExpired:
		d.countEvent(ExpiredKeyEvent)
	case isAccepted:
		d.countEvent("derived key: " + variant + " accepted")
	}
}

// sendCall reaches a gateway, a metadata server or storage servers. The last see no object keys.
func (d *derivedKeyClient) sendCall(
	ctx context.Context, job *session, name string, isGranted bool,
) (variant string, _ error) {
	bucketName := d.buckets.shared.name
	draw := d.random.IntN(3)
	switch {
	case (draw == 0) && (len(job.s3.endpoints) > 0):
		_, err := job.s3.send(ctx, s3Request{method: http.MethodGet, path: bucketName + "/" + name})
		return "s3 get", err
	case (draw == 1) && isGranted:
		content := payload.Value{Seed: d.random.Uint64(), Size: derivedKeyStageBytes}
		staged, err := job.native.Stage(ctx, bucketName, name, content.NewReader(), client.PutOptions{})
		if err == nil {
			staged.Abandon()
		}
		return "stage", err
	}
	_, err := job.native.Stat(ctx, bucketName, name)
	return "stat", err
}
