# `make deb` fills in the variables.
name: bracket
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
maintainer: Bracket maintainers <bracket@halden.example>
description: Bounded answers, on time, over sensors that are costly to contact
license: Apache-2.0
depends:
  - passwd
contents:
  - src: ${OUT}/bracket
    dst: /usr/bin/bracket
    expand: true
  - src: packaging/bracket@.service
    dst: /lib/systemd/system/bracket@.service
  - src: packaging/*.conf
    dst: /etc/bracket/
    type: config|noreplace
  - src: packaging/alerts.yml
    dst: /usr/share/bracket/alerts.yml
  - src: packaging/dashboard.json
    dst: /usr/share/bracket/dashboard.json
  - src: LICENSE
    dst: /usr/share/doc/bracket/copyright
  # The manual and all that it links, laid out as in the source.
  - src: README.md
    dst: /usr/share/doc/bracket/
  - src: CHANGELOG.md
    dst: /usr/share/doc/bracket/
  - src: LICENSE
    dst: /usr/share/doc/bracket/
  - src: docs/*.*
    dst: /usr/share/doc/bracket/docs/
  - src: docs/tasks/*
    dst: /usr/share/doc/bracket/docs/tasks/
  - src: audit/*.md
    dst: /usr/share/doc/bracket/audit/
  - src: journal
    dst: /usr/share/doc/bracket/journal
    type: tree
  - src: known/*.case
    dst: /usr/share/doc/bracket/known/
  - src: api/openapi.json
    dst: /usr/share/doc/bracket/api/
  - src: clients/python/examples/*.py
    dst: /usr/share/doc/bracket/clients/python/examples/
  - src: internal/server/testdata/dozen-questions.json
    dst: /usr/share/doc/bracket/internal/server/testdata/
  - src: packaging/alerts.yml
    dst: /usr/share/doc/bracket/packaging/
  - src: packaging/dashboard.json
    dst: /usr/share/doc/bracket/packaging/
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
