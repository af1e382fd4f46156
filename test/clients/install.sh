#!/usr/bin/env bash
# Installs the S3 clients and the programs that read the mount: conda-forge's and npm's into the directory $1, and Debian's system-wide.
set -euo pipefail
tools_directory=$(realpath -m "$1")

fail() {
	echo "test-clients: $1" >&2
	exit 1
}

# Creates the environment $1 with the packages that follow, unless it already has exactly those.
create_environment() {
	local prefix=$tools_directory/$1
	shift
	if [[ -f $prefix/.packages && $(<"$prefix/.packages") == "$*" ]]; then
		return
	fi
	command -v micromamba >/dev/null || fail "micromamba is not on PATH; it is needed to install $* from conda-forge"
	micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "$@"
	echo "$*" >"$prefix/.packages"
}

# awscli, boto3 and s3fs each pin their own botocore, so they cannot share an environment.
create_environment clients awscli=2.36.47 rclone=1.73.3 s5cmd=2.3.0 minio-client=2025.08.13
create_environment minio minio-server=2025.01.20.14.49.07
create_environment boto3 boto3=1.43.107 ruff=0.16.9 mypy=2.3.0
create_environment s3fs s3fs=2026.9.0
create_environment pyarrow pyarrow=25.0.0

command -v npm >/dev/null || fail "npm is not on PATH; it is needed to install the JavaScript SDK and igv.js"
cp -r "$(dirname "$0")/js" "$tools_directory"
npm ci --prefix "$tools_directory/js" --loglevel error --no-audit --no-fund --ignore-scripts

snakemake_dependencies=(python3-{appdirs,configargparse,connection-pool,datrie,docutils,git,humanfriendly,jinja2,jsonschema}
	python3-{nbformat,pkg-resources,psutil,pulp,requests,retry,stopit,tabulate,throttler,toposort,wrapt,yaml})
debian_packages=(awscli bcftools bwa chromium curl fuse3 restic s3cmd s3fs samtools "${snakemake_dependencies[@]}")
if ! ls /usr/bin/{aws,bcftools,bwa,chromium,curl,fusermount3,restic,s3cmd,s3fs,samtools} \
	"$tools_directory/snakemake/usr/bin/snakemake" >/dev/null 2>&1; then
	command -v apt-get >/dev/null || fail "apt-get is not on PATH; install ${debian_packages[*]} into /usr/bin"
	apt_get=(apt-get -o DPkg::Lock::Timeout=300)
	if [[ $EUID -ne 0 ]]; then
		apt_get=(sudo "${apt_get[@]}")
	fi
	"${apt_get[@]}" update
	DEBIAN_FRONTEND=noninteractive "${apt_get[@]}" install --yes --no-install-recommends "${debian_packages[@]}"
	# These two are only unpacked, since an installation would add 1.2 GB of optional cloud SDKs.
	mkdir -p "$tools_directory/snakemake"
	cd "$tools_directory/snakemake"
	apt-get download snakemake python3-smart-open
	for archive in *.deb; do
		dpkg --extract "$archive" .
		rm "$archive"
	done
fi
