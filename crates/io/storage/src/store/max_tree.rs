//! A growing array that finds its largest value in logarithmic time.

/// A tournament tree. Level 0 is the array, and each value of a higher level is the larger of two
/// values below it. The last level has one value.
#[derive(Default)]
pub(super) struct MaxTree(Vec<Vec<u16>>);

impl MaxTree {
    /// Sets a value. An `index` just past the end of the array extends it.
    pub(super) fn set(&mut self, mut index: usize, mut value: u16) {
        for height in 0.. {
            if height == self.0.len() {
                self.0.push(Vec::new());
            }
            let level = &mut self.0[height];
            match level.get_mut(index) {
                Some(old) if *old == value => return,
                Some(old) => *old = value,
                None => level.push(value),
            }
            if level.len() == 1 {
                return;
            }
            value = value.max(level.get(index ^ 1).copied().unwrap_or(0));
            index /= 2;
        }
    }

    pub(super) fn get(&self, index: usize) -> u16 {
        self.0[0][index]
    }

    /// The largest value, with the lowest index that has it.
    pub(super) fn max(&self) -> Option<(usize, u16)> {
        let max = self.0.last()?[0];
        let descend =
            |parent: usize, level: &Vec<u16>| 2 * parent + usize::from(level[2 * parent] != max);
        Some((self.0.iter().rev().fold(0, descend), max))
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_a_scan(changes in vec((any::<Index>(), any::<bool>(), 0..9u16), 1..200)) {
            let (mut tree, mut array) = (MaxTree::default(), Vec::new());
            for (at, extends, value) in changes {
                let at = if extends { array.len() } else { at.index(array.len() + 1) };
                array.resize(array.len().max(at + 1), 0);
                array[at] = value;
                tree.set(at, value);
                let first_max = array.iter().copied().enumerate().rev().max_by_key(|it| it.1);
                prop_assert_eq!(tree.max(), first_max);
            }
        }
    }
}
