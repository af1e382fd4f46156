//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/curlew-genomics/cpstore/client"
	"github.com/curlew-genomics/cpstore/internal/testing/testutil"
)

func testAWSCLI(f *fixture, executable string) {
	aws := f.newTool(executable, "--endpoint-url", f.endpoint)
	run := f.writeRun()
	aws.run("s3", "sync", "run", f.getURL("run/"), "--metadata", "lane=1")
	f.requireStored("run/", run)
	require.Empty(f, aws.run("s3", "sync", "run", f.getURL("run/")), "a second sync has nothing to upload")
	require.Contains(f, aws.run("s3", "ls", f.getURL("run/")), " ACGT+TGCA.fastq\n")

	// The large file is copied with UploadPartCopy.
	aws.run("s3", "cp", "--recursive", f.getURL("run/"), f.getURL("copy/"))
	aws.run(
		"s3api", "put-object-tagging", "--bucket", f.bucket, "--key", "copy/b%az", "--tagging",
		"TagSet=[{Key=qc,Value=pass}]",
	)
	f.requireStored("copy/", run)
	for _, key := range []string{"copy/b%az", "copy/reads.bam"} {
		info, err := f.store.Stat(f.Context(), f.bucket, key)
		require.NoError(f, err)
		require.Equal(f, map[string]string{"lane": "1"}, info.UserMetadata)
	}
	require.Contains(
		f, aws.run("s3api", "get-object-tagging", "--bucket", f.bucket, "--key", "copy/b%az"), `"Value": "pass"`,
	)

	f.putNatively("native/", run)
	for _, prefix := range []string{"run", "native"} {
		aws.run("s3", "sync", f.getURL(prefix+"/"), "download/"+prefix)
		f.requireDirectory("download/"+prefix, run)
	}

	options := client.PutOptions{UserMetadata: map[string]string{"sample": "échantillon 样本"}}
	_, err := f.store.Put(f.Context(), f.bucket, "unicode", bytes.NewReader(run["reads.bam"][:9<<20]), options)
	require.NoError(f, err)
	aws.run("s3", "cp", f.getURL("unicode"), f.getURL("unicode-copy"))
	info, err := f.store.Stat(f.Context(), f.bucket, "unicode-copy")
	require.NoError(f, err)
	require.Equal(f, options.UserMetadata, info.UserMetadata)

	aws.run("s3api", "put-object", "--bucket", f.bucket, "--key", "b%az", "--body", "run/b%az")
	require.Equal(f, run["b%az"], f.readObject("b%az"))
	aws.requireFailure(
		"InvalidRange", "s3api", "get-object", "--bucket", f.bucket, "--key", "b%az", "--range", "bytes=5000-",
		"range.out",
	)
	aws.requireFailure("NotImplemented", "s3", "cp", "--sse", "AES256", "run/b%az", f.getURL("encrypted"))
	f.requireRefusedOverwrites(aws)
	f.requirePublishedDigests(aws, run)
	f.requireRunInPlace(aws, run)
	aws.requireFailure("BucketNotEmpty", "s3", "rb", f.getURL(""))

	aws.run("s3", "rm", "--recursive", f.getURL(""))
	f.requireStored("", nil)
	aws.run("s3", "rb", f.getURL(""))
	require.NotContains(f, aws.run("s3", "ls"), f.bucket+"\n")
}

// requireRefusedOverwrites needs the directory "run", and its copy under the prefix "run/".
func (f *fixture) requireRefusedOverwrites(aws tool) {
	destination := "s3://" + f.createWriteOnceBucket() + "/key"
	aws.run("s3", "cp", "run/ACGT+TGCA.fastq", destination)
	for _, source := range []string{"run/b%az", "run/reads.bam", f.getURL("run/b%az")} {
		aws.requireFailure("PreconditionFailed", "s3", "cp", source, destination)
	}
}

func testRclone(f *fixture) {
	// rclone gets a key for its bucket alone, although it calls CreateBucket first.
	var accessKey, secretKey string
	_, err := fmt.Sscanf(f.cluster.RunSuccessfully("key", "create", "rclone", "--read", f.bucket, "--write", f.bucket),
		"access_key = %q\nsecret_key = %q", &accessKey, &secretKey)
	require.NoError(f, err)
	configPath := f.writeFile("rclone.conf", fmt.Appendf(nil,
		"[store]\ntype = s3\nprovider = Other\nendpoint = %s\naccess_key_id = %s\nsecret_access_key = "+
			"%s\nupload_cutoff = 8M\n", f.endpoint, accessKey, secretKey))
	// rclone takes its CA from SSL_CERT_FILE; the SDK inside it cannot apply AWS_CA_BUNDLE to rclone's transport.
	f.environment = append(f.environment, "AWS_CA_BUNDLE=")
	rclone := f.newTool(
		f.findTool("clients/bin/rclone"), "--config", configPath, "--retries", "1", "--low-level-retries", "1",
	)
	remote := "store:" + f.bucket

	run := f.writeRun()
	rclone.run("copy", "run", remote+"/run")
	f.requireStored("run/", run)
	rclone.run("check", "run", remote+"/run")
	rclone.run("copy", remote+"/run", remote+"/copy")
	rclone.run("touch", "--timestamp", "2020-01-02T03:04:05", remote+"/copy/b%az")
	require.Contains(f, rclone.run("lsl", remote+"/copy/b%az"), "2020-01-02")
	rclone.run("check", "--download", "run", remote+"/copy")

	rclone.run("sync", "--metadata", "--metadata-set", "tier=REDUCED_REDUNDANCY", "--s3-storage-class", "STANDARD_IA",
		"run", remote+"/tiered")
	f.requireStored("tiered/", run)

	// rclone must not take a native ETag for an MD5.
	f.putNatively("native/", run)
	rclone.run("check", "run", remote+"/native")
	rclone.run("copy", "--multi-thread-cutoff", "8M", remote+"/native", "download")
	f.requireDirectory("download", run)

	f.cluster.RunSuccessfully("publish", filepath.Join(f.directory, "run"), f.bucket+"/published", "--md5")
	checkPublished := []string{"check", "--one-way", "run", remote + "/published"}
	checkOutput := rclone.execute(checkPublished)
	require.Zero(f, checkOutput.ExitCode, checkOutput.Stderr)
	require.NotContains(f, checkOutput.Stderr, "could not be checked")

	f.writeFile("run/b%az", testutil.GenerateBytes(len(run["b%az"])))
	rclone.requireFailure("1 differences found", "check", "run", remote+"/run")
	f.writeFile("run/reads.bam", testutil.GenerateBytes(len(run["reads.bam"])))
	rclone.requireFailure("2 differences found", checkPublished...)
	rclone.run("delete", remote)
	f.requireStored("", nil)
}

func testS5cmd(f *fixture) {
	s5cmd := f.newTool(f.findTool("clients/bin/s5cmd"), "--endpoint-url", f.endpoint, "--retry-count", "0")
	run := f.writeRun()
	s5cmd.run("cp", "--part-size", "5", "run/", f.getURL("run/"))
	f.requireStored("run/", run)
	require.Len(f, strings.Split(strings.TrimSpace(s5cmd.run("ls", f.getURL("run/*"))), "\n"), len(run))
	s5cmd.run("cp", f.getURL("run/*"), f.getURL("copy/"))
	s5cmd.run("cp", "--part-size", "5", f.getURL("copy/*"), "download/")
	f.requireDirectory("download", run)
	s5cmd.run("rm", f.getURL("*"))
	f.requireStored("", nil)
}

func (f *fixture) addMinIOAlias(alias, endpoint string) {
	credential := "://" + f.cluster.AccessKey + ":" + f.cluster.SecretKey + "@"
	f.environment = append(f.environment, "MC_HOST_"+alias+"="+strings.Replace(endpoint, "://", credential, 1))
}

func (f *fixture) newMinIOClient() tool {
	f.addMinIOAlias("store", f.endpoint)
	return f.newTool(f.findTool("clients/bin/mc"), "--quiet")
}

// testMinIOClient covers signed chunks, which mc sends without TLS, and unsigned chunks with a trailer.
func testMinIOClient(f *fixture) {
	f.addMinIOAlias("proxy", f.startDateRestoringProxy())
	mc := f.newMinIOClient()
	run := f.writeRun()
	mc.run("cp", "--recursive", "run/", "store/"+f.bucket+"/run/")
	f.requireStored("run/", run)
	mc.run("cp", "--insecure", "--recursive", "--checksum", "CRC32C", "run/", "proxy/"+f.bucket+"/trailer/")
	mc.run("cp", "--recursive", "store/"+f.bucket+"/trailer/", "download/")
	f.requireDirectory("download", run)

	remote := "store/" + f.bucket
	mc.run("mirror", "--preserve", "run", remote+"/mirror")
	mc.run("mv", "--recursive", remote+"/mirror/", remote+"/moved/")
	mc.run("mirror", "--preserve", remote+"/moved", "mirror")
	f.requireDirectory("mirror", run)
	require.Contains(f, mc.run("stat", remote+"/moved/reads.bam"), "21 MiB")
	mc.run("rm", "--recursive", "--force", remote)
	f.requireStored("", nil)
}

func (f *fixture) runPython(environmentName, script string, arguments ...string) {
	path, err := filepath.Abs(script)
	require.NoError(f, err)
	f.newTool(f.findTool(environmentName+"/bin/python"), path).run(arguments...)
}

func testBoto3(f *fixture) {
	f.runPython("boto3", "check_boto3.py", f.bucket, f.endpoint, f.scheme+"://"+f.cluster.S3Endpoints[1])
	require.Equal(f, "one line\n", string(f.readObject("line.txt")))
}

func testS3FS(f *fixture) {
	f.runPython("s3fs", "check_s3fs.py", f.bucket, f.endpoint)
	f.requireStored("", files{"log.txt": []byte("first\nsecond\n")})
}

func (f *fixture) createWriteOnceBucket() string {
	name := f.bucket + "-once"
	require.NoError(f, f.store.CreateBucket(f.Context(), name, client.BucketOptions{IsWriteOnce: true}))
	return name
}

func testPyArrow(f *fixture) {
	f.runPython("pyarrow", "check_pyarrow.py", f.bucket, f.createWriteOnceBucket(), f.endpoint)
}

func testAWSCRT(f *fixture) {
	f.writeFile(".aws/config", []byte("[default]\ns3 =\n  preferred_transfer_client = crt\n"))
	aws := f.newTool(f.findTool("clients/bin/aws"), "--endpoint-url", f.endpoint, "--region", "eu-west-2")
	run := f.writeRun()
	aws.run("s3", "cp", "--recursive", "run", f.getURL("run/"))
	f.requireStored("run/", run)
	aws.run("s3", "cp", "--recursive", f.getURL("run/"), "download")
	f.requireDirectory("download", run)
	f.requireRefusedOverwrites(aws)
	f.requirePublishedDigests(aws, run)
}

func testS3cmd(f *fixture) {
	address := f.cluster.S3Endpoints[0]
	f.writeFile(".s3cfg", fmt.Appendf(nil, "[default]\nhost_base = %s\nhost_bucket = %s\nuse_https = %t\n",
		address, address, f.scheme == "https"))
	s3cmd := f.newTool("/usr/bin/s3cmd", "--stop-on-error")
	run := f.writeRun()
	s3cmd.run("sync", "run/", f.getURL("run/"))
	s3cmd.run("modify", "--add-header", "x-amz-meta-lane:1", f.getURL("run/b%az"))
	require.Contains(f, s3cmd.run("info", f.getURL("run/b%az")), "x-amz-meta-lane: 1")
	require.Contains(f, s3cmd.run("info", f.getURL("")), "BucketOwner")
	s3cmd.run("setacl", "--acl-private", f.getURL("run/b%az"))
	s3cmd.run("mv", "--recursive", f.getURL("run/"), f.getURL("moved/"))
	f.requireStored("run/", nil)
	s3cmd.run("sync", "--signature-v2", f.getURL("moved/"), "download/")
	f.requireDirectory("download", run)

	_, location, _ := strings.Cut(s3cmd.run("signurl", f.getURL("moved/ACGT+TGCA.fastq"), "+60"), "://")
	require.Equal(f, string(run["ACGT+TGCA.fastq"]), f.newCurl().run(f.scheme+"://"+strings.TrimSpace(location)))
}

func testRestic(f *fixture) {
	f.environment = append(f.environment, "RESTIC_PASSWORD=test")
	restic := f.newTool("/usr/bin/restic", "--repo", "s3:"+f.endpoint+"/"+f.bucket)
	run := f.writeRun()
	restic.run("init")
	restic.run("backup", "run")
	restic.run("check", "--read-data")
	restic.run("restore", "latest", "--target", "restored")
	f.requireDirectory("restored/run", run)
}

// testS3FSFuse mounts the bucket in its own namespaces, so neither the mount nor s3fs outlives the script.
func testS3FSFuse(f *fixture) {
	run := f.writeRun()
	// s3fs renames a file above 25 MB with a multipart copy.
	run["large.bam"] = testutil.GenerateBytes(60_000_000)
	f.writeFile("run/large.bam", run["large.bam"])
	f.environment = append(f.environment, "CURL_CA_BUNDLE="+f.caPath,
		"AWSACCESSKEYID="+f.cluster.AccessKey, "AWSSECRETACCESSKEY="+f.cluster.SecretKey)
	const script = `
		[ -z "$CURL_CA_BUNDLE" ] || mount --bind "$CURL_CA_BUNDLE" /etc/ssl/certs/ca-certificates.crt
		mkdir bucket
		s3fs "$0" bucket -o "url=$1,use_path_request_style"
		cp -a run bucket/run
		chmod 644 bucket/run/large.bam
		mv bucket/run bucket/moved
		cp -r bucket/moved download
		rm -r bucket/moved
		umount bucket`
	shell := f.newTool("/usr/bin/unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "sh", "-ec", script)
	shell.run(f.bucket, f.endpoint)
	f.requireDirectory("download", run)
	f.requireStored("", nil)
}
