// Package statuspage serves a read-only HTML page of a cluster's state. The page has no script and loads no other resource.
package statuspage

import (
	"bytes"
	"context"
	"crypto/subtle"
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

const statusTimeout = 5 * time.Second

// NewHandler returns the page, behind RequireAdmin. router must hold the node credential.
func NewHandler(router *routing.Router) http.Handler {
	return RequireAdmin(router, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.Header().Set("Allow", "GET, HEAD")
			http.Error(writer, "the status page is read-only", http.StatusMethodNotAllowed)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), statusTimeout)
		defer cancel()
		status, err := admin.GetStatus(ctx, router)
		if err != nil {
			http.Error(writer, "the control group's leader did not answer: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		var body bytes.Buffer
		if err := pageTemplate.Execute(&body, buildPage(status, router.View().Keys())); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'")
		writer.Header().Set("Cache-Control", "no-store")
		_, _ = body.WriteTo(writer)
	}))
}

// RequireAdmin passes on the requests whose HTTP Basic credentials are an administrator's access key ID and
// secret, according to the router's cached map. The node key is not accepted.
func RequireAdmin(router *routing.Router, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		view := router.View()
		if view == nil {
			http.Error(writer, "this node has no cluster map yet", http.StatusServiceUnavailable)
			return
		}
		keyID, secret, _ := request.BasicAuth()
		key := view.Key(keyID)
		switch {
		case key.GetSecret() == "" || key.IsRevoked || subtle.ConstantTimeCompare([]byte(secret), []byte(key.Secret)) != 1:
			writer.Header().Set("WWW-Authenticate", `Basic realm="cpstore", charset="UTF-8"`)
			http.Error(writer, "log in with an administrator's access key ID and secret", http.StatusUnauthorized)
		case !key.IsAdmin:
			http.Error(writer, "this page requires an administrator key", http.StatusForbidden)
		default:
			next.ServeHTTP(writer, request)
		}
	})
}
