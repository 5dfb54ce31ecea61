//go:build external

package page

import "testing"

func TestAPasteTakesTheLaterOfTheTwoClipboardsAndNeverLosesTheDesktops(t *testing.T) {
	runScript(t, "clipboard.js", `
		import { deepEqual } from 'node:assert'
		let device, allowed, offers, told, c
		const settle = () => new Promise(setImmediate)
		const begin = () => {
			[device, allowed, offers, told] = ['old', true, [], 0]
			c = new Clipboard({
				write: async text => { if (!allowed) throw new Error(); device = text },
				offer: (text, after) => offers.push(text + ' ' + after), tell: () => told++, focused: () => true,
			})
		}
		const paste = async () => { c.pressed(false); c.pasting(device); await settle(); return offers.splice(0) }
		const copy = async text => { c.changed('text'); await c.received(text) }

		begin(), c.pressed(true)
		deepEqual(await paste(), ['old copyKey'], 'before the desktop has been heard, it must decide')
		deepEqual(await paste(), [])

		begin(), c.changed('text')
		deepEqual(await paste(), [], 'between a notice and its text')

		for (const cut of [() => copy('cut'), () => copy(''), () => c.changed('other')]) {
			begin(), await cut(), await settle(), c.left()
			deepEqual(await paste(), [], cut.toString())
			device = 'old'
			deepEqual(await paste(), ['old click'], 'copied again')
		}

		begin(), await paste(), c.send('other'), await settle(), offers.pop()
		deepEqual(await paste(), [])
		device = 'old'
		deepEqual(await paste(), ['old click'], 'after the dialog')

		begin(), allowed = false, await copy('cut')
		deepEqual(await paste(), [], 'a write that the browser refused')
		c.left(), told = 0
		deepEqual([await paste(), told, await paste()], [[], 1, ['old click']])

		begin(), await copy('password'), c.changed('nothing')
		deepEqual([device, c.theirs], ['', ''])
		begin(), await copy('password'), c.left(), device = 'later', c.changed('nothing')
		deepEqual(await paste(), ['later click'])
	`)
}
