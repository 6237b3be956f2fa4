# B314: ordinary spellings of a configuration stopped the program

**How it showed.** A comma at the end of `--initial-cluster`, or a key twice in the file, both of which etcd takes.
Reading etcd's parser beside public configurations gave more of the kind:

| Spelling | Before |
|---|---|
| `8.589934592e+09`, as Helm prints a large number | Refused |
| A URL twice in one list | Its own address was "already in use" |
| `--experimental-*`, `--enable-v2` and `--proxy off`, from etcd 3.4 to 3.6 | Unknown flags. As variables or keys they were ignored, even `watch-progress-notify-interval`. |
| `Client-Cert-Auth`, since etcd's keys ignore case | Ignored with a warning |
| A list over several lines | All but the first line was dropped in silence |

**Choices.** etcd's own route, YAML to JSON, would take repeats and numbers for nothing, but turns `name: no` and `name: 01` into other names. So the keys are folded in the parsed tree.
A list flag that is given twice still adds up, where etcd keeps the last: command lines written for Steadyhand rely on that.

**Tests.** `TestLoad` and `TestStrayCommasMakeNoOtherCluster`.
