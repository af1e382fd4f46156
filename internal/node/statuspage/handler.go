// Package statuspage serves a read-only HTML page of a cluster's state.
// The page has no script and loads no other resource.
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

const (
	statusTimeout = 5 * time.Second
	queryTimeout  = 2 * time.Second
	// refreshSeconds is sent with errors too, so that an open page recovers with the cluster.
	refreshSeconds        = "15"
	contentSecurityPolicy = "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'"
)

// NewHandler returns the page, behind RequireAdmin. router must hold the node credential.
func NewHandler(router *routing.Router) http.Handler {
	return RequireAdmin(router, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.Header().Set("Allow", "GET, HEAD")
			http.Error(writer, "the status page is read-only", http.StatusMethodNotAllowed)
			return
		}
		setRefreshHeader(writer, request)
		writer.Header().Set("Cache-Control", "no-store")
		status, statusErr := admin.DiagnoseCluster(request.Context(), router, admin.ShortLeaderWait, statusTimeout)
		if status == nil {
			http.Error(writer, "cannot read the cluster's status: "+statusErr.Error(), http.StatusServiceUnavailable)
			return
		}
		content := buildPage(status, router.View().Keys())
		content.LeaderError = statusErr
		ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
		defer cancel()
		content.Search = runSearch(ctx, router, status, request.URL.Query().Get("find"))
		var body bytes.Buffer
		err := pageTemplate.Execute(&body, content)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "text/html; charset=utf-8")
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		if status.IsPartial {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = body.WriteTo(writer)
	}))
}

// setRefreshHeader names the URL, without a fragment. A browser does not reload a URL that has one, but only scrolls.
func setRefreshHeader(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Refresh", refreshSeconds+"; url=?"+request.URL.Query().Encode())
}

// RequireAdmin passes on the requests whose HTTP Basic credentials are an administrator's access key ID and
// secret, according to the router's cached map. The node key is not accepted.
func RequireAdmin(router *routing.Router, next http.Handler) http.Handler {
	return requireLogin(router, true, next)
}

// RequireKey is RequireAdmin for any access key.
func RequireKey(router *routing.Router, next http.Handler) http.Handler {
	return requireLogin(router, false, next)
}

func requireLogin(router *routing.Router, needsAdmin bool, next http.Handler) http.Handler {
	refusal := "log in with an access key ID and its secret"
	if needsAdmin {
		refusal = "log in with an administrator's access key ID and secret"
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		view := router.View()
		if view == nil {
			setRefreshHeader(writer, request)
			http.Error(writer, "this node has no cluster map yet", http.StatusServiceUnavailable)
			return
		}
		keyID, secret, _ := request.BasicAuth()
		key := view.Key(keyID)
		isSecretEqual := subtle.ConstantTimeCompare([]byte(secret), []byte(key.GetSecret())) == 1
		if (key.GetSecret() == "") || key.IsRevoked || (needsAdmin && !key.IsAdmin) || !isSecretEqual {
			// A browser prompts again only after 401. After 403 it would keep sending the same key.
			writer.Header().Set("WWW-Authenticate", `Basic realm="cpstore", charset="UTF-8"`)
			http.Error(writer, refusal, http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
