package gateway_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
)

var inboxCreateGrant = admin.Grant{Bucket: bucket, Prefix: "inbox", CanCreate: true}

func (r reply) requireAccessDenied() { r.requireError(http.StatusForbidden, "AccessDenied") }

func TestCreateGrantAddsKeysButOverwritesNone(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		content := []byte("content")
		creator := f.withGrants(inboxCreateGrant)
		creator.put("/runs", nil)
		creator.put("/runs/inbox/source", content, invocationHeader)
		creator.viaGateway(1).put("/runs/inbox/source", content, invocationHeader)
		for name, writeKey := range map[string]func(key string) reply{
			"put": func(key string) reply { return creator.send("PUT /runs/"+key, content) },
			"copy": func(key string) reply {
				return creator.send("PUT /runs/"+key, nil, "X-Amz-Copy-Source: /runs/inbox/source", invocationHeader)
			},
			"multipart": func(key string) reply {
				owner := creator
				if strings.HasPrefix(key, "inbox2/") {
					owner = f
				}
				upload := owner.stageUpload("/runs/"+key, [][]byte{content})
				return creator.send("POST "+upload, formatCompletion(content))
			},
			"presigned": func(key string) reply {
				input := &sdk.PutObjectInput{Bucket: new(bucket), Key: new(key)}
				signed, err := sdk.NewPresignClient(creator.newSDKClient()).PresignPutObject(f.Context(), input)
				require.NoError(f, err)
				return f.sendToURL(http.MethodPut, signed.URL, content)
			},
		} {
			writeKey("inbox/new-" + name).requireOK()
			creator.requireContent("/runs/inbox/new-"+name, content)
			f.put("/runs/inbox/"+name, []byte("original"))
			writeKey("inbox/" + name).requireAccessDenied()
			f.requireContent("/runs/inbox/"+name, []byte("original"))
			writeKey("inbox2/" + name).requireAccessDenied()
			f.requireAbsent("/runs/inbox2/" + name)
		}
		creator.send("PUT /runs/inbox/source", content, "If-None-Match: *").requireStatus(http.StatusPreconditionFailed)

		formSigner := f.withGrants(admin.Grant{Bucket: bucket, Prefix: "inbox/sheet.csv", CanCreate: true})
		f.postForm(formSigner.encodeForm(content, nil)).requireStatus(http.StatusNoContent)
		f.postForm(formSigner.encodeForm([]byte("other"), nil)).requireAccessDenied()
		f.postForm(formSigner.encodeForm(content, map[string]string{"key": "inbox/other"})).requireAccessDenied()
		f.requireContent("/runs/inbox/sheet.csv", content)
	})
}

func TestCreateGrantChangesOnlyOwnUploads(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		owner := f.withGrants(inboxCreateGrant)
		other := f.withGrants(inboxCreateGrant)
		parts := [][]byte{make([]byte, minPartSize), []byte("end")}
		upload := owner.stageUpload("/runs/inbox/key", parts)
		other.send("PUT "+upload+"&partNumber=2", []byte("other")).requireAccessDenied()
		other.send("PUT "+upload+"&partNumber=2", nil).requireAccessDenied()
		other.send("POST "+upload, formatCompletion(parts[0])).requireAccessDenied()
		other.send("POST "+upload, formatCompletion(parts...)).requireAccessDenied()
		other.send("DELETE "+upload, nil).requireAccessDenied()
		owner.send("POST "+upload, formatCompletion(parts...)).requireOK()
		f.requireContent("/runs/inbox/key", slices.Concat(parts...))

		for _, caller := range []*fixture{owner, f.withReadWriteKey()} {
			caller.deletePath(owner.createUpload("/runs/inbox/aborted"))
		}
	})
}

func TestPrefixGrantHidesOtherKeys(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		creator := f.withGrants(inboxCreateGrant)
		for _, key := range []string{"a/1", "a/2", "a/3", "a/4", "inbox.txt", "inbox/1", "inbox/2", "inbox2/1"} {
			f.put("/runs/"+key, []byte("content"))
			f.createUpload("/runs/" + key)
		}
		for _, query := range []string{"marker=", "list-type=2", "versions", "uploads"} {
			keys := creator.send("GET /runs?"+query, nil).requireOK().findElements("Key")
			require.Equal(f, []string{"inbox/1", "inbox/2"}, keys, query)
			creator.send("GET /runs?prefix=a/&"+query, nil).requireAccessDenied()
		}
		for _, target := range []string{
			"/runs/inbox/copy", creator.createUpload("/runs/inbox/copy") + "&partNumber=1",
		} {
			creator.send("PUT "+target, nil, "X-Amz-Copy-Source: /runs/a/1").requireAccessDenied()
			creator.send("PUT "+target, nil, "X-Amz-Copy-Source: /runs/inbox/1").requireOK()
		}
	})
}

func TestDeleteObjectsChecksGrantOfEachKey(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.put("/runs/inbox/1", []byte("content"))
		f.put("/runs/other", []byte("content"))
		body := []byte("<Delete><Object><Key>inbox/1</Key></Object><Object><Key>other</Key></Object></Delete>")
		f.withGrants(inboxCreateGrant).send("POST /runs?delete", body).requireAccessDenied()
		writer := f.withGrants(admin.Grant{Bucket: bucket, Prefix: "inbox", CanWrite: true})
		codes := writer.send("POST /runs?delete", body).requireOK().findElements("Code")
		require.Equal(f, []string{"AccessDenied"}, codes)
		f.requireAbsent("/runs/inbox/1")
		f.requireContent("/runs/other", []byte("content"))
		writer = f.withGrants(admin.Grant{Bucket: "*", Prefix: "inbox", CanWrite: true})
		writer.send("PUT /new", nil).requireAccessDenied()
	})
}

func TestDeleteObjectsOfSeveralVersionsNeedsNoReadGrant(t *testing.T) {
	runWithGateways(t, func(f *fixture) {
		f.setVersioning("Enabled").requireOK()
		body := formatVersionDeletion("inbox/1",
			f.put("/runs/inbox/1", []byte("first")).getVersionID(), f.put("/runs/inbox/1", nil).getVersionID())
		writer := f.withGrants(admin.Grant{Bucket: bucket, Prefix: "inbox", CanWrite: true})
		response := writer.send("POST /runs?delete", body).requireOK()
		require.Empty(f, response.findElements("Code"))
		require.Empty(f, f.send("GET /runs?versions", nil).requireOK().findElements("VersionId"))
	})
}
