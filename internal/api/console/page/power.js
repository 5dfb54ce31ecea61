// @ts-check
// Starting, stopping and restarting a desktop, and its sleep.

import { ask, revisionOf } from './actions.js'
import { call } from './api.js'
import { h } from './dom.js'
import { word } from './format.js'
import { button } from './parts.js'

/** @param {string} name */
const start = (name, seen = revisionOf(name)) => ask({
  title: `Start ${name}?`,
  body: () => [h('p', {}, 'It boots from its disk.')],
  actions: [['Start', async () => call('StartDesktop', { name, seen: await seen() }).then(() => `Started ${name}.`)]],
})

/** @param {string} name */
const restart = (name, seen = revisionOf(name)) => ask({
  title: `Restart ${name}?`,
  body: () => [h('p', {}, 'Its power is cut, and it boots from its disk. Its user loses what they have not saved.')],
  actions: [['Restart', async () => call('RestartDesktop', { name, seen: await seen() }).then(() => `Restarted ${name}.`)]],
})

/** @param {string} name */
const wake = (name, seen = revisionOf(name)) => ask({
  title: `Wake ${name}?`,
  body: () => [h('p', {}, 'Its programs go on from where they were.')],
  actions: [['Wake', async () => call('StartDesktop', { name, seen: await seen() }).then(() => `Woke ${name}.`)]],
})

/** @param {string} name */
const sleep = (name, seen = revisionOf(name)) => ask({
  title: `Put ${name} to sleep?`,
  body: () => [h('p', {}, 'Its memory is saved on two nodes, and it runs nothing until a connection wakes it.')],
  actions: [['Sleep', async () => call('SleepDesktop', { name, seen: await seen() }).then(() => `${name} is asleep.`)]],
})

/** @param {string} name */
function stop(name, seen = revisionOf(name)) {
  const order = (/** @type {boolean} */ force) => async () => call('StopDesktop', { name, force, seen: await seen() }).then(() => `Stopped ${name}.`)
  ask({
    title: `Stop ${name}?`,
    body: () => [h('p', {}, 'A virtual machine has a minute to shut down. Cutting the power loses what it has not written to its disk. Its user cannot start it again.')],
    actions: [['Shut down', order(false)], ['Cut the power', order(true)]],
  })
}

/** @param {Desktop} d */
export const powerButtons = d => word(d.state) === 'stopped'
  ? [button('Start…', () => start(d.name), { id: 'start' })]
  : [button('Stop…', () => stop(d.name), { id: 'stop' }), button('Restart…', () => restart(d.name), { id: 'restart' }),
    word(d.state) === 'asleep' ? button('Wake…', () => wake(d.name), { id: 'wake' }) : button('Sleep…', () => sleep(d.name), { id: 'sleep' })]
