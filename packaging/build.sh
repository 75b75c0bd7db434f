#!/usr/bin/env bash
# Builds the deb alone, or a whole release. Run it by `make deb` or `make release`, which set its variables.
set -euo pipefail
umask 022

refuse() {
	echo "$*" >&2
	exit 1
}

stage_files() {
	GOOS=linux make --silent build OUT="$STAGE" ARCH="$ARCH" VERSION="$VERSION"
	mkdir -p "$STAGE"/{doc,share/python/bracket}
	cp packaging/{alerts.yml,dashboard.json} "$STAGE/share"
	cp clients/python/bracket/{*.py,py.typed} "$STAGE/share/python/bracket"
	# The manual and all that it links, laid out as in the source. Links to the journal, which is left out, become text.
	cp LICENSE "$STAGE/doc/copyright"
	cp --parents README.md CHANGELOG.md SECURITY.md LICENSE docs/*.* docs/tasks/* audit/*.md known/*.case known/heavy/*.case api/openapi.json \
		clients/python/examples/*.py internal/server/testdata/dozen-questions.json packaging/{alerts.yml,dashboard.json} "$STAGE/doc"
	find "$STAGE/doc" -name '*.md' -exec sed -i -E 's|\[([^]]*)\]\((\.\./)*(journal/[^)#]*)[^)]*\)|\1 (\3 in the source)|g' {} +
	chmod -R a+rX,go-w "$STAGE/doc" "$STAGE/share"
}

# package deb|rpm FOLDER
package() {
	$NFPM package --config packaging/nfpm.yaml --packager "$1" --target "$2"
}

# wheel FOLDER builds from a copy, since setuptools writes beside its source.
wheel() {
	cp -r "$STAGE/share/python" "$STAGE/wheel"
	cp LICENSE "$STAGE/wheel"
	sed "s/^version = .*/version = \"$VERSION\"/" clients/python/pyproject.toml >"$STAGE/wheel/pyproject.toml"
	"$PYTHON" -m pip wheel --quiet --no-index --no-deps --no-build-isolation --no-cache-dir --wheel-dir "$1" "$STAGE/wheel"
}

# image FILE holds the program alone, with a user and a home for it.
image() {
	local root=$STAGE/root layout=$STAGE/oci user=65532 home=var/lib/bracket
	local image=$layout:localhost/bracket:${VERSION/+/-} # A tag cannot have a plus.
	mkdir -p "$root"/{etc,tmp,usr/bin,usr/share/doc/bracket,"$home"}
	chmod 1777 "$root/tmp"
	ln "$STAGE/bracket" "$root/usr/bin"
	cp "$STAGE/doc/copyright" "$root/usr/share/doc/bracket"
	echo "bracket:x:$user:$user::/$home:/usr/sbin/nologin" >"$root/etc/passwd"
	echo "bracket:x:$user:" >"$root/etc/group"
	tar -cf "$STAGE/layer.tar" -C "$root" --numeric-owner --owner=0 --group=0 --exclude="$home" etc tmp usr var
	tar -rf "$STAGE/layer.tar" -C "$root" --numeric-owner --owner=$user --group=$user "$home"

	umoci init --layout "$layout"
	umoci new --image "$image"
	umoci raw add-layer --image "$image" "$STAGE/layer.tar"
	umoci config --image "$image" --no-history --os linux --architecture "$ARCH" \
		--config.user $user:$user --config.entrypoint /usr/bin/bracket --config.cmd --help \
		--config.env PATH=/usr/bin --config.env HOME=/$home --config.workingdir /$home --config.volume /$home \
		--config.label "org.opencontainers.image.version=$VERSION"
	umoci gc --layout "$layout"
	tar -cf "$1" -C "$layout" --numeric-owner --owner=0 --group=0 --mode=a+rX oci-layout index.json blobs
}

# sign FILE uses the key alone. By default, cosign would ask public services for their addresses, and publish the signature.
sign() {
	cosign sign-blob --key "$KEY" --use-signing-config=false --new-bundle-format=false --tlog-upload=false \
		--output-signature "$1.sig" "$1"
	chmod a+r "$1.sig"
}

# The folder appears only once it is whole, and has no file of an earlier run.
release() {
	local name=bracket-$VERSION-$ARCH files=$STAGE/release
	mkdir "$files"
	package deb "$files"
	package rpm "$files"
	wheel "$files"
	image "$files/$name.oci.tar"
	$CYCLONEDX bin -json -std -version "$VERSION" -output "$files/$name.cdx.json" "$STAGE/bracket"
	(cd "$files" && sha256sum bracket* >SHA256SUMS)
	[[ -z $KEY ]] || sign "$files/SHA256SUMS"
	rm -rf "${OUT:?}/$name"
	mv "$files" "$OUT/$name"
	echo "The release is in $OUT/$name. $([[ $KEY ]] && echo 'It is signed.' || echo 'It is NOT signed, since no KEY was given.')"
}

# Only such versions suit dpkg, rpm and pip alike.
[[ $1 == deb || $VERSION =~ ^[0-9]+(\.[0-9]+)*(\+[a-z0-9]+(\.[a-z0-9]+)*)?$ ]] ||
	refuse "the version '$VERSION' is not numbers with dots between: give one like VERSION=1.4.0"
[[ -z $KEY || -r $KEY ]] || refuse "cannot read the key $KEY"

mkdir -p "$OUT"
STAGE=$(mktemp -d)
export STAGE
trap 'rm -rf "$STAGE"' EXIT
stage_files
case $1 in
deb) package deb "$OUT" ;;
release) release ;;
esac
