package gateway

import (
	"cmp"
	"encoding/xml"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/curlew-genomics/cpstore/internal/client/objectio"
	"github.com/curlew-genomics/cpstore/internal/gateway/apierror"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

const (
	requestMethodHeader  = "Access-Control-Request-Method"
	requestHeadersHeader = "Access-Control-Request-Headers"
)

var preflightOperation = operation{name: "Preflight"}

type corsDocument struct {
	XMLName xml.Name   `xml:"CORSConfiguration"`
	Rules   []corsRule `xml:"CORSRule"`
}

// corsRule is objectio.CORSRule with the element names of S3.
type corsRule struct {
	ID             string   `xml:",omitempty"`
	AllowedOrigins []string `xml:"AllowedOrigin"`
	AllowedMethods []string `xml:"AllowedMethod"`
	AllowedHeaders []string `xml:"AllowedHeader"`
	ExposedHeaders []string `xml:"ExposeHeader"`
	MaxAgeSeconds  uint32   `xml:",omitempty"`
}

func (c *call) getCORS() error {
	info, err := c.Client.GetBucket(protocol.WithCurrentMap(c.ctx), c.bucket)
	if err != nil {
		return err
	}
	if len(info.CORSRules) == 0 {
		return apierror.NoSuchCORSConfiguration.Errorf("the bucket has no CORS rules")
	}
	var response struct {
		corsDocument
		namespace
	}
	for _, rule := range info.CORSRules {
		response.Rules = append(response.Rules, corsRule(rule))
	}
	return c.response.writeXML(response)
}

func (c *call) putCORS() error {
	var request corsDocument
	err := c.readXML(&request, maxSmallXMLBytes)
	if err != nil {
		return err
	}
	if len(request.Rules) == 0 {
		return apierror.MalformedXML.Errorf("the request has no CORSRule")
	}
	var rules []objectio.CORSRule
	for _, rule := range request.Rules {
		rules = append(rules, objectio.CORSRule(rule))
	}
	return c.setCORSRules(rules, http.StatusOK)
}

func (c *call) deleteCORS() error { return c.setCORSRules(nil, http.StatusNoContent) }

func (c *call) setCORSRules(rules []objectio.CORSRule, status int) error {
	return c.updateBucket(objectio.BucketUpdate{CORSRules: &rules}, status)
}

// answerPreflight serves the only request without a signature, from the cached cluster map.
func (c *call) answerPreflight() error {
	c.operation = &preflightOperation
	err := c.checkPreflight()
	if err != nil {
		c.response.prepareClose()
		return err
	}
	c.response.writeStatus(http.StatusOK)
	return nil
}

// checkPreflight does not distinguish an absent bucket from one without a matching rule.
func (c *call) checkPreflight() error {
	err := c.parseRequest()
	if err != nil {
		return err
	}
	header := c.request.Header
	if (header.Get(requestMethodHeader) == "") || (c.request.ContentLength != 0) {
		return apierror.InvalidRequest.Errorf("a preflight request needs %s, and no body", requestMethodHeader)
	}
	if c.response.Header()["Access-Control-Allow-Origin"] == nil {
		return apierror.AccessForbidden.Errorf("no CORS rule of the bucket allows this origin, method and headers")
	}
	return nil
}

// setCORSHeaders applies the bucket's first rule that matches the request, if any.
func (c *call) setCORSHeaders() {
	view := c.Router.View()
	if view == nil {
		return
	}
	rules := view.BucketByName(c.bucket).GetCors().GetRules()
	if len(rules) == 0 {
		return
	}
	// A cached response to a request without Origin must not answer one with it.
	c.response.setHeader("Vary", "Origin, "+requestHeadersHeader+", "+requestMethodHeader)
	origin := c.request.Header.Get("Origin")
	method := cmp.Or(c.request.Header.Get(requestMethodHeader), c.request.Method)
	headerList := strings.ToLower(strings.Join(c.request.Header[requestHeadersHeader], ","))
	headerNames := strings.Fields(strings.ReplaceAll(headerList, ",", " "))
	if (origin == "") || (len(headerNames) > maxHeaderLines) {
		return
	}
	for _, rule := range rules {
		isRefused := func(name string) bool { return !matchesAnyPattern(rule.AllowedHeaders, name) }
		isAllowed := matchesAnyPattern(rule.AllowedOrigins, origin) && slices.Contains(rule.AllowedMethods, method)
		if isAllowed && !slices.ContainsFunc(headerNames, isRefused) {
			c.response.applyCORSRule(rule, origin, headerNames)
			return
		}
	}
}

func (w *responseWriter) applyCORSRule(rule *protocol.CorsRule, origin string, headerNames []string) {
	if slices.Contains(rule.AllowedOrigins, "*") {
		w.setHeader("Access-Control-Allow-Origin", "*")
	} else {
		w.setHeader("Access-Control-Allow-Origin", origin)
		w.setHeader("Access-Control-Allow-Credentials", "true")
	}
	w.setHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(headerNames) > 0 {
		w.setHeader("Access-Control-Allow-Headers", strings.Join(headerNames, ", "))
	}
	if len(rule.ExposedHeaders) > 0 {
		w.setHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposedHeaders, ", "))
	}
	if rule.MaxAgeSeconds > 0 {
		w.setHeader("Access-Control-Max-Age", strconv.FormatUint(uint64(rule.MaxAgeSeconds), 10))
	}
}

// matchesAnyPattern ignores the case of the patterns, each of which has at most one "*". text is in lowercase.
func matchesAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		remainder, hasPrefix := strings.CutPrefix(text, prefix)
		return hasPrefix && strings.HasSuffix(remainder, suffix) && (hasWildcard || (remainder == ""))
	})
}
