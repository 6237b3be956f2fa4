# The wrong answers that five audits missed

To be completed.
