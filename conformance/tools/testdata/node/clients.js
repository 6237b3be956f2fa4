// Runs one scenario with Node's etcd3, whose protobuf.js keeps only the last occurrence of a message field.
// Usage: node clients.js SCENARIO ENDPOINT ENDPOINT ENDPOINT
'use strict';

const assert = require('node:assert/strict');
const { once } = require('node:events');
const { setTimeout: sleep } = require('node:timers/promises');
const { Etcd3, EtcdLockFailedError } = require('etcd3');

const [scenario, ...endpoints] = process.argv.slice(2);
const clients = endpoints.map(endpoint => new Etcd3({ hosts: `http://${endpoint}` }));
const [first, second, third] = clients;
const longTTL = 600;

// The caller of this script turns a wait that never ends into a failure.
async function until(condition) {
  while (!(await condition())) {
    await sleep(10);
  }
}

function assertHeader(header, revision) {
  assert.equal(header.revision, revision);
  for (const field of ['cluster_id', 'member_id', 'raft_term']) {
    assert.notEqual(header[field], '0', field);
  }
}

const scenarios = {
  async headers() {
    const put = await first.put('h').value('1');
    const range = await second.get('h').exec();
    const revision = range.kvs[0].mod_revision;
    assertHeader(put.header, revision);
    assertHeader(range.header, revision);
    const txn = await third.if('h', 'Value', '==', '1').then(third.get('h')).commit();
    assertHeader(txn.header, revision);
    assert.equal(txn.responses[0].response_range.header.revision, revision);
    assertHeader((await third.maintenance.status()).header, revision);
    assertHeader((await first.delete().key('h').exec()).header, String(Number(revision) + 1));
  },

  async election() {
    const elected = [];
    const campaigns = [];
    for (const [i, client] of clients.entries()) {
      const campaign = client.election('office', longTTL).campaign(`candidate ${i}`);
      campaign.on('elected', () => elected.push(i));
      campaigns.push(campaign);
      await until(async () => (await client.getAll().prefix('election/office/').count()) === i + 1);
    }
    const observer = await third.election('office').observe();
    for (const [i, campaign] of campaigns.entries()) {
      await until(() => elected.length > i);
      await sleep(100); // This gives a wrong second winner time to show.
      assert.deepEqual(elected, [0, 1, 2].slice(0, i + 1), 'who has been elected');
      await until(() => observer.leader() === `candidate ${i}`);
      await campaign.proclaim(`leader ${i}`);
      await until(() => observer.leader() === `leader ${i}`);
      await campaign.resign();
    }
    await until(() => !observer.hasLeader);
    await observer.cancel();
  },

  async lock() {
    const held = await first.lock('lock').ttl(longTTL).acquire();
    await assert.rejects(second.lock('lock').acquire(), EtcdLockFailedError);
    await held.release();

    // Increments that are not atomic lose nothing only if the lock excludes.
    const rounds = 10;
    await first.put('locked').value(0);
    const increment = client => async () => client.put('locked').value((await client.get('locked').number()) + 1);
    await Promise.all(clients.map(async client => {
      for (let done = 0; done < rounds;) {
        try {
          await client.lock('lock').ttl(longTTL).do(increment(client));
          done++;
        } catch (error) {
          assert.ok(error instanceof EtcdLockFailedError, error);
        }
      }
    }));
    assert.equal(await third.get('locked').number(), rounds * clients.length);
  },

  async stm() {
    const rounds = 15;
    // The client's default isolation wants the keys that it writes to have been written together.
    await first.if('from', 'Version', '==', 0).then(first.put('from').value(1000), first.put('to').value(0)).commit();
    await Promise.all(clients.map(async client => {
      for (let i = 0; i < rounds; i++) {
        await client.stm({ retries: 1000 }).transact(async tx => {
          const from = await tx.get('from').number();
          const to = await tx.get('to').number();
          assert.equal(from + to, 1000, 'two reads of one snapshot');
          await tx.put('from').value(from - 1);
          await tx.put('to').value(to + 1);
        });
      }
    }));
    assert.equal(await second.get('to').number(), rounds * clients.length);
  },

  async watch() {
    // The watch begins in the past, and resumes from the revision in a response's header.
    const start = (await first.put('w/a').value('1')).header.revision;
    const watcher = second.watch().prefix('w/').withPreviousKV().startRevision(start).watcher();
    const seen = [];
    const headers = [];
    watcher.on('put', (kv, previous) => seen.push(`${kv.key}: ${previous?.value} to ${kv.value}`));
    watcher.on('delete', kv => seen.push(`${kv.key} deleted`));
    watcher.on('data', response => headers.push(response.header));
    await once(watcher, 'connected');
    await third.put('w/a').value('2');
    const deleted = await first.delete().key('w/a').exec();
    await until(() => seen.length >= 3);
    assert.deepEqual(seen, ['w/a: undefined to 1', 'w/a: 1 to 2', 'w/a deleted']);
    assertHeader(headers.at(-1), deleted.header.revision);
    assert.equal(watcher.lastRevision(), String(Number(deleted.header.revision) + 1));
    await watcher.cancel();
  },

  async lease() {
    const kept = first.lease(longTTL);
    const put = await kept.put('kept').value('v');
    const renewal = await kept.keepaliveOnce();
    assert.equal(renewal.TTL, String(longTTL));
    assertHeader(renewal.header, put.header.revision);
    const described = await second.leaseClient.leaseTimeToLive({ ID: await kept.grant(), keys: true });
    assert.deepEqual(described.keys.map(String), ['kept']);

    await second.lease(3, { autoKeepAlive: false }).put('abandoned').value('v');
    await until(async () => !(await third.get('abandoned').exists()));
    assert.equal(await third.get('kept').string(), 'v');
    await kept.revoke();
    assert.equal(await third.get('kept').exists(), false);
  },
};

scenarios[scenario]().then(
  () => process.stdout.write('all well\n', () => process.exit(0)),
  error => {
    console.error(error);
    process.exit(1);
  },
);
