version: "2"
linters:
  default: standard
  enable: [funlen, misspell, nolintlint, unconvert, copyloopvar]
  settings:
    funlen: {lines: 70, statements: -1, ignore-comments: true}
  exclusions:
    generated: lax
    presets: [std-error-handling]
    rules:
      - path: _test\.go
        linters: [funlen, errcheck]
formatters:
  enable: [gofmt]
