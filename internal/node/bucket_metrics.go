package node

import (
	"net/http"
	"slices"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	dto "github.com/prometheus/client_model/go"

	"github.com/curlew-genomics/cpstore/internal/cluster/clustermap"
)

// serveAnonymousMetrics serves the series that name no bucket.
func (n *Node) serveAnonymousMetrics(writer http.ResponseWriter, request *http.Request) {
	n.serveMetrics(writer, request, func(bucketName string) bool { return bucketName == "" })
}

// serveBucketMetrics serves the series of the buckets for which the authenticated key may run `du`.
func (n *Node) serveBucketMetrics(writer http.ResponseWriter, request *http.Request) {
	keyID, _, _ := request.BasicAuth()
	view := n.router.View()
	n.serveMetrics(writer, request, func(bucketName string) bool {
		if bucketName == "" {
			return false
		}
		_, err := view.AuthorizeName(keyID, bucketName, clustermap.Read, clustermap.RequireAllKeys(""))
		return err == nil
	})
}

// serveMetrics passes the label "bucket" of each series, or "", to isIncluded.
func (n *Node) serveMetrics(writer http.ResponseWriter, request *http.Request, isIncluded func(string) bool) {
	gather := func() ([]*dto.MetricFamily, error) {
		families, err := n.registry.Gather()
		for _, family := range families {
			family.Metric = slices.DeleteFunc(family.Metric, func(series *dto.Metric) bool {
				return !isIncluded(getBucketLabel(series))
			})
		}
		return slices.DeleteFunc(families, func(family *dto.MetricFamily) bool { return len(family.Metric) == 0 }), err
	}
	promhttp.HandlerFor(prometheus.GathererFunc(gather), promhttp.HandlerOpts{}).ServeHTTP(writer, request)
}

func getBucketLabel(series *dto.Metric) string {
	for _, label := range series.Label {
		if label.GetName() == "bucket" {
			return label.GetValue()
		}
	}
	return ""
}
