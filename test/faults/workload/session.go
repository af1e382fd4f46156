package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/config"
	"github.com/curlew-genomics/cpstore/internal/gateway/sigv4"
	"github.com/curlew-genomics/cpstore/internal/rpc"
)

// session is one life of a client process.
type session struct {
	native nativeStore
	s3     s3Store
	// objects has the batched calls, which the public client uses only for runs.
	objects *objectio.Client
	// ctx ends when the client is killed.
	ctx   context.Context
	close func()
}

func (w *Workload) newSession(name string) (*session, error) {
	clientConfig := w.options.NewClientConfig(name)
	tlsConfig, err := config.Client(clientConfig).NewTLSConfig()
	if err != nil {
		return nil, err
	}
	dial := clientConfig.Dial
	if dial == nil {
		dial = rpc.TCP{}.Dial
	}
	if clientConfig.WallClock == nil {
		clientConfig.WallClock = time.Now
	}
	native, err := client.New(clientConfig)
	if err != nil {
		return nil, err
	}
	objects, err := objectio.New(clientConfig)
	if err != nil {
		return nil, errors.Join(err, native.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	transport := &http.Transport{
		TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: w.options.WorkerCount, DisableCompression: true,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			dialCtx, cancelDial := context.WithTimeout(ctx, longTimeout)
			defer cancelDial()
			return dial(dialCtx, address)
		},
	}
	return &session{
		native: nativeStore{Client: native, name: name}, objects: objects,
		s3: s3Store{
			name: name + "/s3", endpoints: w.options.S3Endpoints, transport: transport,
			signer:    sigv4.NewSigner(clientConfig.AccessKey, clientConfig.SecretKey, "us-east-1"),
			wallClock: clientConfig.WallClock,
		},
		ctx: ctx,
		close: sync.OnceFunc(func() {
			native.Close()
			objects.Close()
			cancel()
			transport.CloseIdleConnections()
		}),
	}, nil
}

// KillClient closes a client in the middle of its calls, and replaces it with one that has no cached state.
func (w *Workload) KillClient(index int) error {
	replacement, err := w.newSession(w.options.ClientNames[index])
	if err == nil {
		killed := w.sessions[index].Swap(replacement)
		if killed != nil {
			killed.close()
		}
	}
	return err
}

func (w *Workload) pickSession(random *rand.Rand) *session {
	return w.sessions[random.IntN(len(w.sessions))].Load()
}

// pickStore returns the session's S3 client for one call in five.
func (s *session) pickStore(random *rand.Rand) store {
	if len(s.s3.endpoints) > 0 && random.IntN(5) == 0 {
		return s.s3
	}
	return s.native
}

const longTimeout = 10 * time.Second

// newCallContext draws a timeout. Short ones leave outcomes unknown, and keep the workers calling during an outage.
func (s *session) newCallContext(random *rand.Rand) (context.Context, context.CancelFunc) {
	timeout := 200 * time.Millisecond
	draw := random.IntN(100)
	switch {
	case draw < 2:
		timeout = time.Duration(random.Int64N(int64(8 * time.Millisecond)))
	case draw < 5:
		timeout = longTimeout
	case draw < 25:
		timeout = time.Second
	}
	return context.WithTimeout(s.ctx, timeout)
}
