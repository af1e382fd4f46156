// Package statuspage serves a read-only HTML page of a cluster's state.
// The page loads no other resource, and its security policy allows only the script that reloads it.
package statuspage

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	_ "embed"
	"encoding/base64"
	"net/http"
	"time"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/cluster/routing"
)

const (
	statusTimeout = 5 * time.Second
	queryTimeout  = 2 * time.Second
	// refreshSeconds applies to errors, and to browsers without scripts. It equals reloadIntervalMs in reload.js.
	refreshSeconds = "15"
)

//go:embed reload.js
var reloadScript string

var contentSecurityPolicy = buildSecurityPolicy()

func buildSecurityPolicy() string {
	digest := sha256.Sum256([]byte(reloadScript))
	return "default-src 'none'; style-src 'unsafe-inline'; form-action 'self'; frame-ancestors 'none'; " +
		"connect-src 'self'; script-src 'sha256-" + base64.StdEncoding.EncodeToString(digest[:]) + "'"
}

// NewHandler returns the page, behind RequireAdmin. router must hold the node credential.
func NewHandler(router *routing.Router) http.Handler {
	return RequireAdmin(router, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.Header().Set("Allow", "GET, HEAD")
			http.Error(writer, "the status page is read-only", http.StatusMethodNotAllowed)
			return
		}
		writer.Header().Set("Cache-Control", "no-store")
		status, statusErr := admin.DiagnoseCluster(request.Context(), router, admin.ShortLeaderWait, statusTimeout)
		if status == nil {
			reportUnavailable(writer, request, "cannot read the cluster's status: "+statusErr.Error())
			return
		}
		content := buildPage(status, router.View().Keys())
		content.LeaderError = statusErr
		content.Refresh = formatRefresh(request)
		ctx, cancel := context.WithTimeout(request.Context(), queryTimeout)
		defer cancel()
		content.Search = runSearch(ctx, router, status, request)
		var body bytes.Buffer
		err := getPageTemplate().Execute(&body, content)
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

// formatRefresh names the URL, without a fragment. A browser does not reload a URL that has one, but only scrolls.
func formatRefresh(request *http.Request) string {
	return refreshSeconds + "; url=?" + request.URL.Query().Encode()
}

// reportUnavailable makes a browser repeat the request, so that an open page recovers with the cluster.
func reportUnavailable(writer http.ResponseWriter, request *http.Request, message string) {
	writer.Header().Set("Refresh", formatRefresh(request))
	http.Error(writer, message, http.StatusServiceUnavailable)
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
			reportUnavailable(writer, request, "this node has no cluster map yet")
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
