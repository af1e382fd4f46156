package statuspage

import (
	"cmp"
	_ "embed"
	"fmt"
	"html/template"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/curlew-genomics/cpstore/internal/cluster/admin"
	"github.com/curlew-genomics/cpstore/internal/protocol"
)

//go:embed page.html
var pageSource string

// getPageTemplate parses on first use, since every command of the program would otherwise pay for it.
var getPageTemplate = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("page").Funcs(template.FuncMap{
		"getScript":      func() template.JS { return template.JS(reloadScript) },
		"formatBytes":    humanize.IBytes,
		"formatLatency":  admin.FormatLatency,
		"formatNumber":   formatNumber,
		"formatByteRate": formatByteRate,
		"formatAge":      func(ageMs uint64) time.Duration { return time.Duration(ageMs/1000) * time.Second },
		"formatCount":    func(count uint64) string { return humanize.Comma(int64(count)) },
		"formatPercent":  func(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) },
	}).Parse(pageSource))
})

// page is the template's input. It holds no secret.
type page struct {
	*admin.Status
	// LeaderError is set if Status.IsPartial is.
	LeaderError error
	Time        string
	Search      search
	// Refresh is the value of a Refresh header that reloads the page.
	Refresh string
	// DiskCounts counts each disk once, by condition. A disk that only its server's silence affects is "down".
	DiskCounts map[string]int
	DiskCount  int
	// Conditions holds server.Condition by node name.
	Conditions  map[string]string
	Settings    *protocol.Settings
	UpNodeCount int
	UsedRatio   float64
	Plots       []plot
	Racks       []*rack
	// Servers holds the metadata servers and gateways; the storage servers are in Racks.
	Servers  []server
	Problems []problem
	Shards   []shard
	Keys     []admin.Key
	// Sections holds those of `cpstore status`, except the two that have their own form.
	Sections []admin.Section
}

type rack struct {
	Name string
	space
	Servers []server
}

type server struct {
	admin.NodeStatus
	space
	// Condition is "ok", "down", "lost", "draining", "maintenance", "disk-fault" or "unknown".
	// It is also a CSS class.
	Condition string
	// Hue identifies a metadata server in the shard grid.
	Hue int
}

// HasUnknownSize reports whether a disk in service sends no report. The map omits its small and recent changes.
func (s server) HasUnknownSize() bool {
	return s.IsDown || slices.ContainsFunc(s.Disks, func(disk admin.DiskStatus) bool {
		return disk.IsOffline && (disk.State == "active")
	})
}

// space sums the active disks.
type space struct {
	CapacityBytes, FreeBytes, StoredBytes uint64
	fileSystems                           admin.FileSystemSet
}

// UsedRatio is called by the template.
func (s space) UsedRatio() float64 { return admin.ComputeUsedRatio(s.CapacityBytes, s.FreeBytes) }

func (s *space) addDisk(disk admin.DiskStatus) {
	if s.fileSystems == nil {
		s.fileSystems = admin.FileSystemSet{}
	}
	isFirst := s.fileSystems.AddDisk(disk)
	if isFirst {
		s.CapacityBytes += disk.CapacityBytes
		s.FreeBytes += disk.FreeBytes
	}
	s.StoredBytes += disk.StoredBytes
}

// problem is a node, or one of its disks, that is not in normal service.
type problem struct {
	Server    server
	Disk      *admin.DiskStatus
	Condition string
}

type shard struct {
	Name string
	// Leader is nil if there is none.
	Leader            *server
	IsUnderReplicated bool
}

func buildPage(status *admin.Status, keys []*protocol.AccessKey) *page {
	p := &page{
		Status:      status,
		Time:        time.Now().UTC().Format("2006-01-02 15:04:05 MST"),
		DiskCounts:  map[string]int{},
		Conditions:  map[string]string{},
		UpNodeCount: len(status.Nodes) - status.DownNodeCount,
		Settings:    status.Details.Map.Settings,
		UsedRatio:   admin.ComputeUsedRatio(status.Capacity.TotalBytes, status.Capacity.FreeBytes),
		Plots:       buildPlots(status.Details.History),
	}
	// The template escapes the text.
	sections := status.ListSummary(func(text string) string { return text })
	p.Sections = slices.DeleteFunc(sections, func(section admin.Section) bool {
		return (section.Label == admin.SurvivalLabel) || (section.Label == admin.DrainLabel)
	})
	racks := map[string]*rack{}
	servers := map[protocol.NodeID]*server{}
	for _, node := range status.Nodes {
		entry := &server{NodeStatus: node, Condition: classifyNode(node), Hue: computeHue(node.ID)}
		if status.IsPartial && (node.Role == "gateway") {
			entry.Condition = "unknown"
			p.UpNodeCount--
		}
		servers[node.ID] = entry
		p.Conditions[node.Name] = entry.Condition
		p.countDisks(node)
		p.addProblems(*entry)
		if node.Role != "storage" {
			p.Servers = append(p.Servers, *entry)
			continue
		}
		// A node without a rack label has its machine as its rack. Such nodes share one card in each zone.
		rackName := node.FormatLocation()
		if node.Rack == node.Machine {
			rackName = node.Zone
		}
		racks[rackName] = cmp.Or(racks[rackName], &rack{Name: rackName})
		for _, disk := range node.Disks {
			if disk.State == "active" {
				entry.addDisk(disk)
				racks[rackName].addDisk(disk)
			}
		}
		racks[rackName].Servers = append(racks[rackName].Servers, *entry)
	}
	for _, name := range slices.SortedFunc(maps.Keys(racks), admin.CompareNames) {
		p.Racks = append(p.Racks, racks[name])
	}
	for _, group := range status.Details.Groups {
		name := fmt.Sprint("shard ", group.GroupId)
		if group.GroupId == protocol.ControlGroupID {
			name = "control group"
		}
		p.Shards = append(p.Shards, shard{
			Name: name, Leader: servers[group.LeaderNodeId], IsUnderReplicated: group.IsUnderReplicated,
		})
	}
	for _, key := range keys {
		if !key.IsRevoked {
			p.Keys = append(p.Keys, admin.ConvertKey(key))
		}
	}
	return p
}

// computeHue returns a hue from green to violet, since red and amber mark faults. Steps of the golden
// ratio keep successive hues far apart, for any number of servers.
func computeHue(nodeID protocol.NodeID) int { return 110 + (105*int(nodeID))%171 }

func classifyNode(node admin.NodeStatus) string {
	switch {
	case (node.State == "draining") && node.IsDown && node.MaintenanceEnd.IsZero():
		return "down"
	case node.State != "active":
		return node.State
	case !node.MaintenanceEnd.IsZero():
		return "maintenance"
	case node.IsDown:
		return "down"
	case node.HasFailedDisk():
		return "disk-fault"
	}
	return "ok"
}

func (p *page) countDisks(node admin.NodeStatus) {
	for _, disk := range node.Disks {
		condition := disk.GetCondition()
		if (condition == "ok") && node.IsDown {
			condition = "down"
		}
		p.DiskCounts[condition]++
		p.DiskCount++
	}
}

// addProblems omits drains, which have their own table, and the disks of a lost node, which are all lost.
func (p *page) addProblems(entry server) {
	if slices.Contains([]string{"down", "lost", "maintenance"}, entry.Condition) {
		p.Problems = append(p.Problems, problem{Server: entry, Condition: entry.Condition})
	}
	if entry.DescribeClockSkew() != "" {
		p.Problems = append(p.Problems, problem{Server: entry, Condition: "clock-skew"})
	}
	for _, disk := range entry.Disks {
		condition := disk.GetCondition()
		if !slices.Contains([]string{"ok", "draining", entry.State}, condition) {
			p.Problems = append(p.Problems, problem{Server: entry, Disk: &disk, Condition: condition})
		}
	}
}
