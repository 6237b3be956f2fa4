// Usage: node worker.js QUEUE unix:///path/of/relay | HOST:PORT[,HOST:PORT...]
const { on } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const grpc = require('@grpc/grpc-js');
const { Etcd3, GRPCUnavailableError, isRecoverableError } = require('etcd3');

const [queue, endpoints] = process.argv.slice(2);
const hosts = endpoints.split(',');
const direct = hosts.length > 1;
const grpcOptions = !direct ? {} : {
  'grpc.keepalive_time_ms': 1000,
  'grpc.keepalive_timeout_ms': 1000,
  'grpc.max_reconnect_backoff_ms': 2000,
};
const slow = new Set(), failedAt = new Map();
const avoided = host => slow.has(host) || Date.now() - failedAt.get(host) < 10000;
const etcd = new Etcd3({
  hosts,
  grpcOptions,
  defaultCallOptions: ({ isStream }) => (isStream ? {} : { deadline: Date.now() + 3000 }),
  faultHandling: {
    global: { execute: call => call() }, // By default the library repeats writes unasked.
    host: host => ({
      execute: async call => {
        if (avoided(host) && !hosts.every(avoided)) throw new Error(`${host} is avoided`);
        try {
          return await call();
        } catch (error) {
          if (isRecoverableError(error)) failedAt.set(host, Date.now());
          throw error;
        }
      },
    }),
  },
});

// grpc-js has no healthCheckConfig, so this watches the health service, in protobuf's encoding.
async function followHealth(host) {
  const name = 'steadyhand.NotSlow', serving = Buffer.from([0x08, 1]), raw = bytes => bytes;
  const request = Buffer.from([0x0a, name.length, ...Buffer.from(name)]);
  const client = new grpc.Client(host, grpc.credentials.createInsecure(), grpcOptions);
  for (;; await sleep(1000)) {
    await client.makeServerStreamRequest('/grpc.health.v1.Health/Watch', raw, raw, request)
      .forEach(status => (status.equals(serving) ? slow.delete(host) : slow.add(host)))
      .catch(() => slow.add(host));
  }
}

// Repeats a call until it is answered. One that failed may have been applied.
async function retry(call) {
  for (;; await sleep(50)) {
    try {
      return await call();
    } catch (error) {
      if (!isRecoverableError(error)) throw error;
      console.log('failed', error.message);
    }
  }
}

async function main() {
  const lock = `/locks/${queue}`, prefix = `/jobs/${queue}/`;
  if (direct) hosts.forEach(followHealth);

  let lease; // The library's own renewals would wait a whole TTL for a silent replica.
  const id = await retry(() => (lease = etcd.lease(10, { autoKeepAlive: false })).grant());
  const keepAlive = async () => {
    for (;; await sleep(2000)) await retry(() => lease.keepaliveOnce({ deadline: Date.now() + 2000 }));
  };
  keepAlive().finally(() => { console.log('lost the lease'); process.exit(1); });

  const tryLock = async () => {
    await etcd.if(lock, 'Create', '==', 0).then(etcd.put(lock).value(id).lease(id)).commit();
    return await etcd.get(lock) === id;
  };
  while (!await retry(tryLock)) await sleep(1000);
  console.log('locked', lock);

  // Deletes a job, unless it has changed or the lock has been lost.
  const finish = async job => {
    const { succeeded } = await retry(() => etcd.if(job.key, 'Mod', '==', job.mod_revision)
      .and(lock, 'Value', '==', id).then(etcd.delete().key(job.key)).commit());
    console.log(succeeded ? 'done' : 'skipped', job.key.toString());
  };
  await retry(async () => {
    const jobs = await etcd.getAll().prefix(prefix).exec();
    for (const job of jobs.kvs) await finish(job);
    const watcher = etcd.watch().prefix(prefix).startRevision(Number(jobs.header.revision) + 1).watcher();
    // The library can skip events when it resumes a watch, so start again from the list.
    watcher.once('disconnected', error => {
      watcher.cancel();
      watcher.emit('error', new GRPCUnavailableError(error.message));
    });
    for await (const [job] of on(watcher, 'put')) await finish(job);
  });
}

main();
