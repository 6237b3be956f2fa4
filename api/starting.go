package api

// Starting begins the reason why a replica waits, until it has loaded its data folder. Its peers cannot hear it till then.
const Starting = "starting: "
